# Open: a scrub reports moving fragments as damage

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** During a move of fragments that outlasted it by 30 s, `scrub --wait` exited with 1 and reported 89 unrepaired
  mismatches.
- **Cause:** The scrubber counts every fragment row without bytes, also one whose fragment has yet to arrive.
- **Possible fix, not tried:** Report a holder that is being filled as skipped.
- **Expected failure:** `DamageStatus.KnownIssueScrubCountsNoMovingFragmentAsDamage`.
