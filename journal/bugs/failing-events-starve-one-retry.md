# Beside events that always got 503, one that had failed once waited for half an hour

A model tester of [the new throttle](failing-events-starve-others.md) let 2,000 events always fail, and 20 once. After 105 s, at most 3 of those had arrived, because all failed events shared one retry a second.

An event's first three retries now have the rate of new events, and a retry that the throttle defers counts as no attempt. The cost: a webhook that answers 503 gets each event four times, at up to 100 a second.
An event that has failed four times still shares the one retry a second, until any event of its configuration succeeds.

Test: `WebhookFailures.KeysThatGetAProxyErrorAreThrottledAndDelayNoOtherKey`.
