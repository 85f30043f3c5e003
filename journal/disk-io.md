# Disk I/O

## Problem

A put waits for two synced writes, and a node's only loop must never block on its disk. The choices
were how to make a write durable, how to submit it, and how to read.

All figures are from a 32-vCPU VM with ext4 on one virtio disk (write-back cache, no FUA), shared
with compilers at a load average of about 15. They are noisy. Each cell lists three interleaved runs.

## Making a write durable

`fio --rw=write --runtime=1`, one job, mean µs for each durable write:

| Method | 8 KiB | 256 KiB |
| --- | --- | --- |
| Buffered append, `fdatasync` | 845, 473, 498 | |
| Buffered over zeros, `fdatasync` | 219, 167, 247 | |
| `O_DIRECT` and `O_DSYNC` over `fallocate` | 292, 239, 414 | 398, 637, 627 |
| `O_DIRECT` over zeros, `fdatasync` | 151, 168, 275 | |
| `O_DIRECT` and `O_DSYNC` over zeros (chosen) | 157, 167, 488 | 418, 273, 189 |

Most of the gain comes from overwriting blocks that were written before, which needs no journal
commit. `O_DIRECT` adds less than expected. It is still chosen, because no unsynced byte ever sits in
the page cache. `RWF_DSYNC` is no faster than `fdatasync` here, but it is one request instead of two.

Always writing zeros first was a mistake for a growing store, which has no segment to recycle: the
device wrote twice the bytes of the log. Six nodes on the one disk under `picket bench`, at a load
average of 35 to 50:

| New segments | 1 MiB puts a second | 4 KiB mix, ops a second |
| --- | --- | --- |
| Filled with zeros | 203, 198, 238 | 175k, 95k, 127k |
| Only allocated | 424, 335, 360 | 176k, 99k, 94k |

So a new file is filled only while writes average less than `disk_large_write_bytes` (64 KiB). The
threshold is an estimate, not a measured optimum; for small writes the noise hid any difference in
the cluster, and only `fio` shows the gain.

## Submitting

`tests/benchmarks/disk_benchmark.cc`, µs of process CPU for each operation:

| | io_uring (chosen) | Thread pool |
| --- | --- | --- |
| 8 KiB write, depth 1 | 104, 144, 176 | 157, 178, 169 |
| 4 KiB write, depth 16 | 31, 32, 31 | 138, 188, 224 |
| 8 KiB cached read, depth 1 | 5.4, 4.6, 4.5 | 115, 137, 134 |
| 4 KiB cached read, depth 16 | 2.6, 3.6, 3.7 | 123, 89, 79 |

Waking a thread costs tens of microseconds in this VM, so the number of handoffs decides everything.
The thread pool remains for kernels that refuse io_uring.

Writes are marked `IOSQE_ASYNC`, which costs one more handoff:

| 8 KiB write, depth 1 | CPU µs | p50 µs |
| --- | --- | --- |
| Kernel worker (default) | 97, 113, 94 | 302, 334, 283 |
| From the loop (`disk_inline_writes`) | 52, 57, 56 | 218, 229, 230 |

The faster one was a switch up to b3d1e3b (0.4.0), and is removed. A write updates the file's modification time, and on ext4 that can wait for
the journal, so a hung disk could stop the loop and its heartbeats. This is reasoning about the
kernel; the stall was not reproduced.

## Reading

Reads go through the page cache, with readahead off. A hit completes inside the submitting system
call, at 2.6 to 3.7 µs; with `disk_direct_reads` every read costs 9.4 to 10 µs of CPU and a device
access. The kernel invalidates cached pages after a direct write, and a test checks that. The price:
a scrub can be answered from memory for a recently read body, and a buffered read can block briefly
on an extent lookup.

## Replay on a shared disk

Six nodes that replayed their logs raised the other nodes' PUT p99 to between 10 and 32 ms. On an idle VM,
`fio` showed why: this disk serves all requests from one queue at about 2.1 GB/s, and replay read a whole
segment with one call.

| Beside 3,200 synced 8 KiB writes a second | Their p99, ms | The readers' MiB/s |
| --- | --- | --- |
| Nothing | 0.5 | |
| Six readers of 8 MiB | 51 | 2,210 |
| Six of 256 KiB | 3.0 | 2,096 |
| Six of 64 KiB | 1.1 | 1,642 |

Replay now reads 128 KiB at a time. The scenario's PUT p99 fell from 32 to 5.6 ms, and a store with 12.5
million objects still opens in 2.4 s. Checkpoints by time were not built: each flush brings the next
rewrite of the index closer, which would cost a quiet node more I/O than its clients cause.

## Power loss in tests

The first plan was an undo log, so that a simulated power loss could take unsynced writes back. It
is not needed. A write is either still in the process or already being synced, so SIGKILL discards
exactly the unsynced ones, provided that an injected sync delay comes before the write is issued
and not after it. `discard_volatile_state` then removes the marker and the temporary files. RocksDB
writes its own files, and a local power loss does not tear those; torn writes are left to the
simulator.

Faults reach a process through a mapped file. A signal or a socket would not reach a paused process,
and would not last across a restart. It costs a few loads for each operation, and it is off unless
`fault_injection_file` is set.

## A write that outlives its process

The kernel tears an io_uring down after its process has exited, so a write could land after the next
process has taken the lock and recovered the log. The directory therefore has two locks. One is
released at exit, and refuses a second live process at once. The other is registered with the ring,
so it is released only after the ring's last request, and the next process waits for it.
