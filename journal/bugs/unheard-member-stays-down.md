# A member that resumed without a link to the monitors stayed down

- **Found by:** A tester (a model).
- **How it showed:** A backup lost its links to the monitors, and paused for 3 s. When the other backup was killed, the group refused
  every request, although its primary and the first backup reached each other.
- **Cause:** The leader kept an unheard node up for a quorum, but marked only heard nodes up.
- **Fix:** It also marks a node up that a group needs, once a reporting member has not accused that boot for `first_contact_timeout_ms`
  and two report timeouts. That member's start grace must have ended.
- **Tests:** `CombinedFaults.UnheardMemberThatResumesIsMarkedUpWhenItsGroupNeedsIt`, and `SilentMemberStaysDownWhileItsLastPeerRestarts`
  for the guard. The tester's case passes.
