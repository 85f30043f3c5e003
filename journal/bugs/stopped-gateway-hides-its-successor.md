# A stopped gateway's entry hid its successor from a new leader

- **Bug:** Promise A3. A tester (a model) found it on the real programs.
- **Symptom:** A gateway restarted, reached only the leader, and was cut off with most nodes. After an election, an equal gateway
  started behind the same NAT. `revoke` exited with 0, and the key still worked.
- **Cause:** The new leader had the predecessor's stopped entry, and let it stand for the successor in the replicated list.
  An adopted entry also kept `has_stopped` when it got the successor's token. The equal gateway then replaced that entry.
- **Fix:** A stopped entry stands for no other process, and `has_stopped` ends with a change of the token.
- **Test:** `ServerRegistryTest.ANewLeaderKeepsTheEpochOfTheSuccessorOfAStoppedProcess`.
- **Cost:** None.
