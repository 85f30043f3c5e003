# The status claimed lost writes after a rebuild that lost nothing

A model tester found it. The status said that kept copies "hold writes that their groups went on without", and `picket_node_unverified_replicas` stayed above 0.

A rebuild keeps every copy that ends in an older interval, and the monitors cannot know what it holds. The status now says "may hold".
The metric counted copies that their groups had left, which never catch up. It now counts only members and learners.

Test: `KeptCopyStatus.ClaimsNoLossAfterARebuildThatLostNothing`.
