# A partition that rejects connections kept a needed node down

- **Found by:** A tester (a model), on real processes, before the release of 0.4.0.
- **How it showed:** A firewall answered with resets between node 2 and both the monitor leader and node 1. Node 1 crashed. All puts
  failed, although nodes 0 and 2 reached each other.
- **Cause:** A refused connection counted as proof that the process is dead, whatever its peers heard.
- **Fix:** A refusal still marks a node down at once. But once a reporting peer has heard it for 6.6 s, it is treated like a silent node: it is
  up while a group needs it.
- **Test:** `CombinedFaults.MemberBehindARejectingFirewallIsMarkedUpWhenItsGroupNeedsIt`, which also checks a later real crash.
- **Cost:** None for a crash.
