# Checking linearizability on hot keys

## Problem

Under Zipf 0.99 the hottest key takes 8% of a run: hundreds of thousands of operations, with up to
hundreds in flight. A search over orders (Wing and Gong, as in Knossos and Porcupine) is exponential
in that concurrency, and every write with an unknown outcome stays concurrent forever.

## Options

| Option | Result |
| --- | --- |
| Search only | Exact, but with no bound on hot keys. Kept for conditional writes and repeated values. |
| Zones (Gibbons and Korach) | Exact and O(n log n), but only if each read names its write. Reads of "absent" do not name their delete. |
| Zones, ignoring reads of "absent" | Misses an object that vanishes, which is the failure that matters most. Rejected. |
| Zones, then one greedy sweep for deletes | Exact and O(n log n). Chosen. |

The sweep applies each write at its last possible moment and spends the delete that ends first.
`src/bench/history/zone_check.h` has the argument.

## Evidence

- 300,000 random histories of up to 16 operations, with ties, unknown outcomes, conditions, repeated
  values and unknown initial states, agree with a brute-force checker written from the definition.
  Between 20% and 80% of them are violations, which the test asserts.
- Generating one key's history of a million operations with about 500 concurrent, and checking it
  twice, took 0.9 s on a shared machine.

## Decisions around it

- An unknown write has no end. The client promises that it cannot overtake a later write after its
  timeout, but it can still become visible later: it may sit on one replica until peering picks
  that log.
- Objects start absent by default, so that a read of a value that nobody wrote is a violation. To
  keep the history of a run on existing data self-contained, each value carries its run's id and the
  generator marks reads of other runs' values as `preexisting`.
- A 10-minute run at 205,000 ops/s has 123 million operations, about 18 GB of JSON. Sampling keys by
  hash is sound, but one sampled hot key would outweigh the rest, so repeated reads are thinned too.
