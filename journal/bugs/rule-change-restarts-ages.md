# Lowering a rule's days, or disabling it, restarted the ages

- **Bug:** access-6 and K35. Found by a tester (a model) on 0.3.0.
- **Symptom:** After a change from 365 to 10 days, an object of 15 days expired 11 days later.
- **Cause:** A checkpoint spanned a 16th of the rule's age at that time. The record of a disabled rule was deleted as
  unused.
- **Fix:** A checkpoint spans at most a 16th of its own age, or of a day. A disabled rule keeps its record, whose clock
  goes on.
- **Test:** `LifecycleTest.LoweringTheDaysKeepsTheAges` and `DisabledRuleKeepsTheAgesAndDeletesNothing`.
- **Cost:** By calculation, the record of a rule of 365 days has about 150 checkpoints instead of 16.
