# Dropping a running 0.1.0, and keeping its data

## Problem

About 250 lines served only running servers and clients of 0.1.0: wire version 1, and every branch on feature
version 1. Its stored data must still open, and its monitors' map says feature version 1.

## The stored map

| Option | Verdict |
| --- | --- |
| Decode 1 as 2 | Monitors of 0.2.0 would decode the same log differently, and no change would record the raise. |
| Leave 1 until every node has reported | Nodes would serve under a version whose rules are gone, and one absent node would keep it so. |
| The leader's first change raises it to 2 | Chosen. The handshake refuses 0.1.0, so every server that can reach that leader implements 2. The change has format version 2, at which a monitor of 0.1.0 stops. |

Two cases remain in which a server of 0.1.0 still runs, although the manual forbids it.

- An operator restarts 0.1.0 into this build rack by rack. The two halves cannot connect, but an old primary
  keeps a lease of 700 ms from a backup's dead process. That lease also covers absent keys, and a new
  primary accepts those at once. So the monitors delay a node's first boot after 0.1.0 by 2 s.
- Monitors of 0.2.0 still lead at feature version 1. A node of this build that they boot exits, and names the cause.

Not covered: this build leads the monitors while nodes of both older releases run. An old primary can then
report a new key as absent for the rest of one lease.

## What stayed

Uploads without an index are stored data, so their completion and cleanup stay. Only a test hook still creates them.

An acceptor that refuses a wire version now sends its greeting first. Otherwise a client of 0.1.0 would see only a
closed connection. In the other direction, an initiator still offers version 1, only to make an old acceptor
answer with its version.

## Tests

The directories of 0.1.0 are a checked-in archive of 100 KB, which saves `make test` a second release build. The
first archive had no index table, because nothing had filled a checkpoint interval; it is now written with an
interval of 16 entries. It has one monitor, since several would store each other's addresses.
