# Large bodies in the gateway

Unless stated otherwise, the figures come from a 32-vCPU VM with a load average of 12 to 60 from other
work. CPU times vary by about 10% between runs, and tail latencies by much more.

## Memory

Every transfer above 64 KiB reserved up to 24 MiB for its whole length, from one budget of 1 GiB. The 43rd
viewer of a video got 503, and so did every other bucket.

| Change | Result |
| --- | --- |
| A download's window follows the time for which its socket blocks, from 64 KiB, which needs no reservation. The next piece is requested only when the socket has room. | 500 of 500 viewers in 42 MiB; 5,000 in 166 to 212 MiB, and 362 to 373 MiB with TLS |
| An upload reserves the chunks that exist, which it knows from their reference counts | 4 MiB for a slow upload, 8 MiB until its first chunk is stored |
| A bucket may hold three times what is free | Three saturated buckets hold 75%, 19% and 5%, and a fourth is still admitted. |
| An unchunked object that finds no memory is read in ranges, each checked for its version | No download is refused. Such a one is cut off if its object is replaced. |

On an idle VM, the photos' p99 beside 5,000 viewers was 1.15 to 1.25 times theirs alone, in three runs.
On the busy one it was 0.7 to 3.1 times, in five.

Rejected without building: equal shares for the active buckets, which cannot take memory back from a
transfer that was admitted while its bucket was alone; and estimating an upload's chunks in flight from
their age, which undercounts exactly when the nodes are slow. The library's own adaptive window was not
used, because nothing bounds its sum over the readers.

## CPU with TLS

Roofline of one core for 1 MiB, from `openssl speed`: AES-256-GCM 0.39 ms, AES-128-GCM 0.28 ms, MD5 1.57 ms.
A GET decrypts and encrypts once, 0.7 ms, and a PUT adds the MD5, 2.2 ms. The kernel's copies come on
top: 40% of a GET's profile, and 26% of a PUT's. This kernel has no TLS module.

Gateway CPU in µs for each MiB, 8 requests of 1 MiB in flight, three alternating runs. Each row includes
those above it.

| | GET | PUT |
| --- | --- | --- |
| One system call for each 16 KiB record sent, and two for each received | 1,913 / 1,997 / 2,255 | 4,172 / 3,918 / 4,190 |
| A buffering BIO of 128 KiB while a large body is sent | 1,953 / 1,705 / 1,993 | 3,905 / 3,989 / 4,079 |
| Read-ahead of 66 KiB | 1,829 / 1,769 / 1,959 | 3,799 / 3,683 / 3,859 |
| AES-128 preferred | 1,772 / 1,877 / 1,978 | 3,388 / 4,030 / 3,844 |

The guess that system calls were the gap was mostly wrong: the first two save about 8% each, and the
cipher's gain is within the noise. Both directions remain at 1.7 to 2.7 times the roofline. The rest is
the kernel's loopback path, and for a PUT the MD5 that the ETag needs. A multi-buffer MD5 would cut that
under concurrency, but Debian 12 has no package of isa-l_crypto.

## The worst gap was latency

A thread hashed and encrypted whole pieces between two polls, so thumbnails waited behind originals.
`cinderlane-media` over HTTPS at 350 requests a second, two gateway threads, three runs of 6 s:

| | Thumbnail GET p99, ms | Original PUT p50, ms |
| --- | --- | --- |
| Before the table above | 13.6 / 11.5 / 13.1 | 33.8 / 36.9 / 32.8 |
| After it | 15.9 / 17.4 / 18.4 | 32.3 / 33.8 / 32.8 |
| Digests on another thread | 8.7 / 9.2 / 11.5 | 28.7 / 28.2 / 30.7 |
| And a download yields after each 256 KiB | 5.2 / 3.3 / 3.1 | 27.1 / 28.2 / 28.7 |

The gap is not closed: at 500 requests a second on an idle VM, the last row's p99 was 12
to 17 ms, and its p99.9 43 to 60 ms. HTTPS for large bodies still runs on the threads that serve thumbnails.

Batching made the tail worse by itself, presumably because the socket blocked less often. The last row's
build also has some unrelated changes to the cluster. The second thread costs 5 to 7% more CPU
for a 1 MiB PUT, and does not shorten it; one 16 MiB PUT went from 172 to 230 MiB/s to 198 to 268, and
one GET from 281 to 460 MiB/s to 384 to 556.

## Slow uploads

An upload reserved 8 MiB with its header, so 128 phones that had sent 64 KiB each made every photo upload fail.
A buffer now grows fourfold as it fills. That alone cannot meet T17: 5,000 uploaders of 1.2 MB photos hold 3 GB on
average before a chunk is complete.

| Option | Verdict |
| --- | --- |
| Wait for memory | Uploads with half a chunk each fill the budget, and none can finish. |
| Chunks of 64 KiB for slow uploads | The object stays fragmented for its whole life, and each chunk is a replicated write. |
| Spool a slow upload's chunk to a local file while memory is short (built) | 5,000 of 5,000 served in 872 MiB, with 3.7 cores (one run of 22 s, `tools/measure_viewers.py --upload-bytes 1200000`) |

In that run, on a machine with a load average of 20 to 35, the p99 of photo reads rose from 2.4 to 58 ms.
