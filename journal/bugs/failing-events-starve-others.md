# One bucket's failing events starved the other buckets, and failing keys the other keys

A model tester of release 0.5.0 let one of two subscriptions of a destination fail. None of the other's events arrived in 90 s. With 300 keys that got 502, the same bucket's other keys waited as long.

The destination had one throttle of one event a second, and the failing events took every probe.

Each subscription now has its own count of failures, and only the failing ones share the rate. After 502, 503 or 504, new events start at up to 100 a second, and only repeats are held to one a second.
Giving the probes to the newest events would have needed another order at the node and in each gateway's queue.
The cost: a webhook that answers 503 gets each new event once. Status 429 still slows everything.

Tests: `DeliveryLimiterTest.OnlyFailingSubscriptionsShareTheProbes`, `WebhookFailures.*`, `test_failing_bucket_starves_no_other_bucket_of_its_destination`.
