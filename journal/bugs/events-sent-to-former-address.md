# Events went to a webhook's former address, and counted as delivered

A model tester of release 0.5.0 removed a webhook's name from DNS, or changed its address and delayed the answers by 80 ms. Another server at the old address got all events, and answered 200.

The gateway's HTTP client used the cluster's resolver, which answers with a name's last addresses after an error or 50 ms. That is safe only for peers, which authenticate.

Destinations now have no such fallback. The cost: during an outage of DNS, new connections fail and the events wait.

Test: `DnsWithoutFallback.NeitherAFailureNorASlowLookupYieldsTheEarlierAnswer`.
