# Open: listings delay gets on nodes with 20,000 replicas

Six nodes with 40,000 groups, the monitors and the clients share two cores. There are 1,000 gets and puts a second.

| Build | GET p99 without listings | Beside 5 listings a second |
| --- | --- | --- |
| Reports skip idle groups, and a listing visits 256 groups in each iteration (one run, on a host with steal time) | 1,475 ms | 10,378 of 15,000 requests fail |
| Also: a tick serves at most 512 groups, and reports of all groups are 100 µs apart for each replica (two runs) | 17 and 34 ms | 983 and 852 ms; 77 and 0 fail |

The changes within a row were not timed apart. On two cores that other programs also used, the second build still had 1.1 s without listings.

- **The report** looked up each replica's missing bodies and objects: about 10 ms, by the profile.
- **The collapse** began with any map, which wakes every group. The next tick outlasted the probe timeout, and the handover's map woke them again.
- **The scans** alone needed about both cores. Late listings then went to the backups, which checked all their groups again at each retry: 22% of the CPU.
  [A budget](../listing-queue.md#a-budget-for-listings-of-many-groups) now bounds both.

## What remains

With the budget, GET p99 beside the listings is 30 to 225 ms, and no get or put fails. The target, twice the p99 without listings, held in one run of three.

- A request for positions, and a listing at a backup, visit all their groups in one iteration of the loop.
  `ListingQueue.KnownIssueRequestForManyPositionsTakesSeveralIterations` is the expected failure.
- A scan is one job, and all six nodes start theirs together. That probably saturates both cores for about 300 ms. Its lower priority probably does not count against other
  processes, because the kernel's autogroups were on. No test shows this, because it is one of timing. Scanning 256 groups at a time, with pauses, was not tried.
- At least 69 of 75 listings time out, with or without the budget.
