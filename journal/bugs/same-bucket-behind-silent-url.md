# A second replication to the same bucket was accepted while the first URL was down

A model tester of release 0.5.0 created it under another URL. Once both ran, a deleted object reappeared briefly. The check let a silent replication of the same source pass, so that a bucket can get a new second site.

That now needs different cluster ids, where another store has the id 0. So two other stores with the same bucket name are refused while one is silent, and the operator must use another name or remove the old replication.
Repeating the check when the old URL answers would avoid that, but every gateway's first request after an outage would have to wait for it.

Test: `test_create_refuses_the_same_bucket_while_its_first_url_is_down`.
