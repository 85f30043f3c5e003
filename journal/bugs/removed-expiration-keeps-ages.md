# Removing only a rule's `Expiration` kept the objects' ages

- **Bug:** Promise L1. A tester (a model) found it by reading the code, and it repeated in the simulator.
- **Symptom:** A later `Expiration` for that prefix deleted old objects at once, not after the rule's full age.
- **Cause:** The rule's action for uploads kept the prefix's record, and with it the checkpoints.
- **Fix:** A step drops the ages of an action that no rule of the prefix has, enabled or disabled.
- **Test:** `LifecycleTest.RemovingOnlyTheExpirationResetsTheAges`.
- **Cost:** None.
