# An unstated load balancer met `aws:SourceIp` for everyone

- **Found by:** The manual of release 0.5.0 stated it as a limit, and a model reviewer listed it as a bug.
- **How it showed:** Without `gateway_trusted_proxies`, a policy that covered the balancer's address, or any `NotIpAddress` policy, admitted every client.
- **Cause:** The default assumed that there is no proxy.
- **Fix:** The default assumes nothing. Until the setting is a list or `none`, no condition holds for a private, loopback or link-local peer, and the
  error names the setting. A CDN's public addresses work as before. Clients on a private network need `none`.
- **Considered:** Denying requests with `X-Forwarded-For`. Every CDN sends that header, and a TCP balancer does not.
- **Limit:** An unstated balancer with a public address looks exactly like a CDN.
- **Test:** `test_unstated_load_balancer_meets_no_source_condition` in tests/s3/test_public_access.py, and `SourceAddressTest`.
