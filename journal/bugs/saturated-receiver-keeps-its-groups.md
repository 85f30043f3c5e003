# Open: a saturated receiver keeps its groups until the end of a re-copy

- **Found by:** A model that measured [the tail of a re-copy](../recovery-tail-limit.md).
- **How it shows:** In the capacity model, a rack's re-copy took 3.6 s, and 35.3 s with one saturated host and no demotions. With demotions it took about 25 s, and ended within 2 s of that host's demotion.
- **Cause:** A repair's learner becomes a member as soon as it has the index, and nothing replaces a member that is only slow. The same host is also a slow source: in the run with demotions,
  five other nodes still lacked bodies after 24 s.
- **Not tried:** Passing it over as a [stalled learner](stalled-learner-holds-slots.md) is. That rule acts on a cause, and slowness has none that the leader can tell from a limit that an operator wants.
  It would also discard what the receiver has copied, and not help the groups for which it is the source.
- **Expected failure:** `Recopy.KnownIssueSaturatedReceiverDelaysNoGroup`.
