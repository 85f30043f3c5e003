# The client cache and hot objects

## Problem

In T7 one object takes 20% of 180,000 reads a second. Its primary is a one-core host that normally
serves 300, and on which a round trip costs 200 to 550 µs. The other objects of that node must not
suffer, and reads must stay linearizable.

## Options

Leases on cached objects would remove the round trip, but a write would then wait for the slowest
client, and nodes would track clients. So every read is validated, and the work is to make
validations cheap and few.

Simulation: one client against the scripted nodes of `tests/unit/client/fake`, 600 nodes, 3,000
Poisson reads a second for 10 s, a fifth of them for one key, round trips of 0.2 to 1 ms. Sixty such
clients make the peak, so multiply the rates by 60.

| Mechanisms | Requests/s at the busiest replica | Bodies/s there | Hot key p99 (ms) |
| --- | --- | --- | --- |
| None | 594 | 594 | 0.99 |
| Spreading alone | 303 | 303 | 1.01 |
| Cache alone | 594 | 0.2 | 0.99 |
| Cache, shared validations | 556 | 0.2 | 1.52 |
| Cache, shared and paced validations | 50 | 0.2 | 20.4 |
| All (the default) | 26 | 0.2 | 20.5 |

Sharing alone gains 6%: at 600 reads a second, few arrive within one round trip of another. Only
pacing brings the group to a load that one core can take (1,560 requests a second from 60 clients).
Its price is up to 20 ms on the hot object alone; `client_hot_key_interval_ms` sets that trade.

## Pacing rule

A client cannot see the global rate, but it knows the key's share of its own reads, and the node
count. It allows a hot key four times the load that it puts on an average node. In a cluster of six
nodes that interval is below a round trip, so nothing is paced.

A key counts as hot only above 1/16 of the reads. The top key of the Zipf part of the `cinderlane`
workload has about 2%; pacing it would put 20 ms into everybody's p99.

The rule as first drafted had a feedback loop. A program that reads one key in a loop has a share of
100%, and each delay lowers its rate, which lengthens the interval, up to the limit. Pacing therefore
applies only while reads of the key overlap, which those of such a program never do.

On 600 real hosts with 150 clients, both the 20 ms limit and the treatment of the top Zipf key were
wrong. [scale.md](scale.md) has the failure, and [relays.md](relays.md) the solution.

## Admission

70% of reads pick among the last minute's 1.5 million uploads, and one client rarely reads any of
them twice. Caching those would cost a copy each, and evict the popular objects. A key is admitted
on its second read, which a table of 4,096 hashes detects.
