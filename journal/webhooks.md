# Webhooks and destinations

## The problem

A photo service could learn of uploads only from the access log, which missed 41 of 2,966 after three gateway crashes. The [outbox](outbox.md) makes
each event durable. What remained was to call other servers from a gateway, without letting them delay S3 requests, and without letting the holder of an
S3 key aim the gateway at any address.

## The HTTP client

| Option | For | Against |
| --- | --- | --- |
| Debian's libcurl | The most used client | About 30 more shared libraries in the tarball and at each command's start. Proxy variables and path normalisation must be turned off. |
| The gateway's own `Connection` with Beast's parser | No further thread | A second TLS state machine of our own |
| Beast and Asio on two threads of their own (chosen) | Already a dependency. It has no proxy or redirect code, and it connects to exactly the addresses that were checked. | The pool and the timeouts are ours. |

Only the last was built. Its first header had streamed bodies. Replication sends parts that are in memory anyway, so they were dropped.
Beast's own timeout closes a socket in an orderly way, after which the kernel still sends the queued bytes. A timer of ours resets it instead.
The load generator's signer was replaced by one that shares the canonical request with the gateway's verifier.

## Telling an outage from a bad event

A webhook that answers 500 may be down, or may fail on one image. The usual circuit breaker, with one request at a time after a few failures, was
rejected on paper: 1,000 bad events with a retry every 30 s would use every probe, and one that hangs would hold the only slot for 30 s.
`DeliveryLimiter` limits the rate of starts instead. It allows 1 a second without a response or with 429 and 502 to 504, and 100 a second otherwise.
The node offers new events before retries, and one success ends the limit.

The last error travels with the acknowledgement to the node. A gateway's own report would stay in the status after another gateway had delivered the event.

## Formats

- Signatures follow Standard Webhooks. SigV4 has few verifiers for receivers, and a bearer token does not cover the body.
- A subscription keeps its ARN and event names as written. With only the event mask, four explicit events would read back as `s3:ObjectCreated:*`, which a tool reports as drift.
- A configuration without an `Id` gets the one that it had. A random one, as in S3, would discard the backlog whenever a script repeats its call.
- The npm packages `standardwebhooks` and `@aws-lambda-powertools/parser` accepted the signatures and records of a put, a delete, a tag change and an expiry.
  OpenTofu with the AWS provider 6.46.0 applied two configurations, planned no change, and destroyed them. These checks ran once, and are not among the tests.

The first runs on real processes found three defects. Configurations came back in another order. An object of the native API had no `eTag`. And the benchmark showed a
uniform delay of 0 to 1 s, which was no delay: `eventTime` was rounded down to a second.

## A busy key

`tools/measure_events.py` met both targets at once with uniform keys. With `--zipf 0.99 --rates 2500`, one key gets about 200 writes a second, and the p99 was 5.1 s.
A key's events are serial, and each waited for the node's next grant, 10 ms later.

| Version | p99 of the delay, three runs |
| --- | --- |
| Grants every 10 ms, acknowledgements after 5 ms | 5.1, 5.1, 5.1 s |
| The consumer acknowledges at once if it has no other lease of that node, and the node grants at once if the row has a successor | 5.6, 5.7, 5.7 s |
| The same, with that grant deferred to the end of the loop's turn | 32, 57, 95 ms, on a machine with a load average of 70 |

The second version gained nothing, because the set of ready streams is itself updated in a deferred callback, so the immediate grant found no row. A first run on the busy
machine had shown that too, and was wrongly taken for noise. The two halves of the change were not measured separately. Shorter intervals for all events were not
tried, because they would add messages at every load.

A drain costs the gateways about 47 µs of CPU for each event. Several records in one request would lower that, but S3 sends one, and six nodes' share of the peak is only 250 writes a second.

## What the tests catch

One build had five defects put in on purpose, and five tests failed, one for each: the unspecified address permitted, no check of the certificate's name,
a lost response counted as a delivery, no suspension in a rebuild, and no check of the right to list.
