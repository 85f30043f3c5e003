# Three leads of model testers

| Lead | Outcome |
| --- | --- |
| Polling 1,000 replications is quadratic. | True by reading: the monitor copied every subscription for each poll. It now searches the buckets and copies none, which is still linear for each poll. Not measured, and no test shows the cost. |
| An exception leaks `running_scan_count_` or `active_count_`. | Both are a `Reservation` since cb6f12d0 and f44b8341, which releases its count on any exit. |
| With low thresholds, objects stay hot for 40 s after the load. | Not reproduced on six real nodes with two gateways, at thresholds of 1 and 20, with a large object being reclaimed. No object was hot after 12 s. By design, any reader above half of the threshold keeps one hot. |
