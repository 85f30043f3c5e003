# A rebuild restored a key whose revocation only one node knew

- **Bug:** A variant of K39 and access-2. Found by a tester (a model) in the fixes for 0.4.0.
- **Symptom:** Node 2 was down, nodes 0 and 1 were cut off, and node 2 started. A revocation and DeleteBucketPolicy
  succeeded. Node 2 and the monitors then died. `monitor rebuild --backup` suspended nothing, and the key and the
  policy worked again.
- **Cause:** A withdrawal needed all gateways and any one node. The rebuild trusted a majority, and ignored the nodes
  that its map showed as down or lacked. The two sets need not intersect.
- **Fix:** The rebuild trusts a map only if all of its nodes run without a newer one. A withdrawal that lacks half of
  the nodes succeeds only if no earlier map can pass that check, which excludes a node that joined during the partition.
- **Test:** `SuspensionTest.ANodeThatTheMapShowsAsDownMayKnowOfARevocation` and
  `SuspensionTest.ANodeThatTheOtherNodesMapsLackConfirmsNoRevocation`.
- **Cost:** A rebuild while any node is down suspends the keys, policies and lifecycle rules. While most nodes are down,
  a withdrawal stays unconfirmed if the running nodes joined after the newest map that the leader has seen on the
  others. A new leader knows only the epochs of their boots.
