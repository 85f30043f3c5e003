# Bugs that the tests with real processes found

| Symptom | Cause | Fix |
| --- | --- | --- |
| Six of nine nodes were drained at once. Two of them kept one replica for ever, while the health was `ok`, so `node drain --wait` never ended. It showed in one of three runs. | Placement left a replica on a node that is out when a group lost two nodes at once. | c11ec1b. The health now also warns about a member that is out. |
| The program did not link. | The client and the monitor each defined `validate_bucket_name`; no unit test links both. | One was renamed. |
| TSan reported a race in every server's exit. | Not a race: spdlog's uninstrumented code released the logger, so TSan missed the ordering. | The logger is held until its thread is joined. |
| TSan reported races inside RocksDB. | Debian's RocksDB is not instrumented, so its atomics are invisible. | `tests/tsan_suppressions.txt`. Races whose stacks pass through RocksDB are therefore not checked. |

## A port that two tests chose

One test of the ThreadSanitizer run could not start its gateway: "Address already in use". Parallel
test processes drew random ports and probed them, but a server binds its port only seconds later, so two
could draw the same one. That race is the only cause found by reading. Each process now also takes a
byte-range lock for its ports.
