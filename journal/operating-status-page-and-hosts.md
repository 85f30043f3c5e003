# Forks, IPv6, a blocked log and the status page

An operator's trial found each of these.

**Fork.** A child has no client thread, so its calls hung. Destroying the client there called
`epoll_ctl(DEL)` on the instance that it shares with the parent, whose own check then failed. The child
now gets an error and leaks what it inherited. Reconnecting silently was rejected: open streams cannot
follow, and the error teaches the correct pattern. A `pthread_atfork` counter detects the child, since
`getpid()` is a system call for every request.

**IPv6.** `picket deploy` chose `0.0.0.0` unless the address was a bracketed literal. Resolving names at
deployment would depend on the deploying host's DNS, and treating `0.0.0.0` as dual-stack would override an
explicit choice. The default is now `[::]`, with a fallback for kernels without IPv6. Mapped addresses are
formatted as IPv4, or the access log and source address conditions would have changed.

**Blocked log.** Three places waited: the join of the log's thread, the error that `main()` prints, and a
failed check's message. `O_NONBLOCK` would also affect every process that shares the pipe. One `alarm()`
covers all three.

**Status page.**

- A failed disk: the node sends its error in a last ping, which 0.2.0's monitors already accept. Waiting for
  an acknowledgement would delay the refused connections that trigger the failover, so it can be lost.
- The percentage: followers adopt the leader's total, and a new leader holds it until every node has reported.
  The first test passed by luck, and exposed a second fault: learners that waited for their index counted as no
  work. While one node of three refilled 8 groups (800 objects), the percentage fell to 0 four times in 17 s, with
  no change of leader. Counting them as average groups gave a total of 801, and a largest drop of 1.1 points.
- The refresh patches the DOM. The first version anchored only the update of `<main>`, and moved by 21 px when
  the links above it wrapped.

**Other users than root.** Of 196 tests with real processes run as an ordinary user, 10 failed for lack of
privileges: 5 mount images, 2 create a network namespace, and 3 need nftables. A user namespace cannot mount
loop devices, and would give the packages' test of an unprivileged user the capabilities that it must lack.
These tests are marked `root` instead.
