# How the `picket` program is linked

## Problem

`picket put` of a 41 KB file took 33 ms, and `picket --version` alone 17 ms of CPU. `perf record`
put half of that in the dynamic loader and a third in the kernel. The loader
resolved 17,600 symbol relocations. Scripts call the command
thousands of times, and a local cluster starts it once for each node.

## Options

CPU time of `picket --version` in ms, the mean of 60 runs, in three interleaved rounds. The machine
(32 cores) was running other builds, so only the order within a round is reliable.

| Linking | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Every library shared | 15.7 | 19.6 | 19.7 |
| RocksDB static | 13.6 | 16.3 | 12.9 |
| RocksDB and protobuf static (chosen) | 11.0 | 13.6 | 9.3 |
| Also a static libstdc++, and no PIE | 11.2 | 11.6 | 8.7 |

The last row gains little, gives up address randomization, and would put two C++ runtimes in one
process beside the shared spdlog and toml++. OpenSSL stays shared so that the `.deb` gets Debian's
security updates. A separate client-only program would start faster still; it was not built, because
scripts rely on one `picket` command.

Only the program uses the archives. `libpicket.so` links protobuf dynamically, as an application
that uses protobuf itself would.

## Allocator

glibc's malloc was about 12% of a node's CPU time. Node CPU per operation in µs, in three noisy runs
with `LD_PRELOAD`:

| Allocator | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| glibc | 33.7 | 37.5 | 40.2 |
| tcmalloc_minimal (chosen) | 29.0 | 34.3 | 24.9 |
| jemalloc | 30.8 | 36.5 | 25.3 |

Only the program links it. The client library leaves the choice to the application.

## The tarball

It carries every shared library but glibc in `lib/picket`. The program uses `DT_RPATH` rather than
`DT_RUNPATH`, because only the former also applies to the dependencies of those libraries. The
README's steps were run from the tarball and from the `.deb` as an unprivileged user in a
`debootstrap --variant=minbase` tree, and `make run` from a clone in the same tree.
