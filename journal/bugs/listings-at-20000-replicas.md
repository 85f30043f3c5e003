# Open: listings delay gets on nodes with 20,000 replicas

Six nodes with 40,000 groups, the monitors and the clients share two cores. There are 1,000 gets and puts a second.

| Build | GET p99 without listings | Beside 5 listings a second |
| --- | --- | --- |
| Reports skip idle groups, and a listing visits 256 groups in each iteration (one run, on a host with steal time) | 1,475 ms | 10,378 of 15,000 requests fail |
| Also: a tick serves at most 512 groups, and reports of all groups are 100 µs apart for each replica (two runs) | 17 and 34 ms | 983 and 852 ms; 77 and 0 fail |

The changes within a row were not timed apart. On two cores that other programs also used, the second build still had 1.1 s without listings.

- **The report** looked up each replica's missing bodies and objects: about 10 ms, by the profile.
- **The collapse** began with any map, which wakes every group. The next tick outlasted the probe timeout, and the handover's map woke them again.
- **What remains:** The scans alone need about both cores. Late listings then go to the backups, which hold them until they have applied the primary's entries, and
  check all their groups again at each retry: 22% of the CPU. Requests for positions and the application of a map also visit every group in one iteration.
  The scan's lower priority probably does not count against other processes, because the kernel's autogroups were on.

No test expects this failure, because it is one of timing.
