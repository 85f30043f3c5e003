# A learner stays one entry behind, and its move never ends

Open. On commit 894abe9, `picket_simulator --seed 55482` does not converge. It is the only failure among seeds 1 to 100,000.

Group 20, the child of a split, has three complete members and the learner node 7, which was a learner and a former member before. The
primary announces commit and trim sequence 80. The learner keeps reporting commit sequence 79 and one missing body, that of entry 79,
which the primary does not supply. Entry 80 has probably replaced that object. Why the learner never commits it is not traced.
No data is lost, and the group serves requests.
