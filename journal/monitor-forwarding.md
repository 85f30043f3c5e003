# Followers forward to the monitor leader

## Problem

Commands, boots and reports went only to the leader, so each caller depended on one link.

- A gateway without that link answered 503 to everything once any access key changed, although it reached every node and two monitors.
- A node without it could not boot. [A handover](bugs/boot-without-link-to-leader.md) helped only if some follower reached more nodes, and
  only once an hour.
- A leader that reached no node replaced no primary until [another handover](bugs/leader-reaches-no-node.md), 7 to 9 s later.

## Options

| Option | Result |
| --- | --- |
| More rules for handovers | No choice of leader helps if each monitor lacks one link. Every new term also restarts the mark-out delays. |
| Send each message to every monitor | Not built. It needs no detection, but triples the reports that the leader parses, and the key listings that it computes. |
| Followers answer queries themselves | Not built. It covers the gateways' reads, but no change, boot or report. |
| **The caller picks a follower when the leader answers no ping** | Chosen. It covers every message, and costs nothing on the leader while links work. |

## Design

- The follower wraps the message with the caller's authenticated role, and keeps no state. The leader's code runs on a `Runtime` that
  sends to each caller by the route of its last message. So probes, boot replies and a rebuild's map requests needed no change.
- The transport's client ids restart with the process. A late reply with access keys could reach another client of a restarted follower,
  so each wrapped message has a random token of the follower's process.
- Monitors of different clusters stay connected, and a follower without a map lets any cluster's nodes in. The leader therefore compares
  the follower's cluster id.
- A refusal on a link that the node does not use is ignored. The follower in use reports its own refusals instead, so a crash is still found
  at once.
- Only an answer to a ping shows that a link works. The leader's other notices arrive over a link that fails in one direction.
- A caller keeps its follower for 10 s after the leader answers again. A link that loses large packets passes small pings after each new connection,
  so [those pings are padded](bugs/leader-link-loses-large-packets.md).
- A follower offers to forward only if the leader's build has feature version 5. Callers of 0.4.0 ignore the offer.

Both handovers are deleted, with Raft's transfer to a chosen monitor. The followers still report how many nodes ping them, because a forced
rebuild must not run while the leader misses nodes.

## Results

| Case | Before | Now |
| --- | --- | --- |
| Real processes: a gateway's GETs, 15 to 35 s after an unrelated key is created | 503 | 198 of 198 succeed |
| Simulated: a node starts without the link | Within 25 s, or never | Within 3 s |
| Simulated: a primary fails while the leader reaches no node | Within 12 s | Within 3 s |

The simulated figures are the limits of the tests. In 30% of the random seeds, the leader stays cut off from some or all nodes and clients
while the cluster must converge.

## Cost

A node pings the leader every second, and no longer every 5 s. A command that starts without the link takes about 1 s longer. Until a node of
0.4.0 is upgraded, it depends on its link to the leader, and no handover helps it.
