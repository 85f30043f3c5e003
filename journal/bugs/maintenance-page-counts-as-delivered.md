# A load balancer's maintenance page counted as a delivery

A model tester of release 0.5.0 let the destination's load balancer answer with an HTML page and status 200 for 5 s. The second site kept 50 deleted objects and lacked a put, and the status was complete.

Each write accepted any 2xx, and a response without Picket's header was taken for that of another store.

`RemoteBucket` now judges every response in one place (F10). A success needs the cluster id that the last sync found, or from another store the form that S3 gives it.
Any other is an unknown outcome, because a proxy may have passed the request on, and its `Date` is not used. Another cluster at the same URL counts as a new destination.
The keys in flight wait for their lease's end. A page with status 204, or with an `ETag`, passes for another store's write, so the reads that follow each write there are part of the proof.

Tests: `replica_trusts_any_response`, `Replication.LoadBalancersPageIsNoDelivery`, `Replication.OtherClusterAtTheUrlGetsASyncOnlyIfItIsEmpty`.
