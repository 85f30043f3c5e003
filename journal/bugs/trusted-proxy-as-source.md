# A trusted proxy's own address met `aws:SourceIp`

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** Of two trusted proxies, the outer added no `X-Forwarded-For` entry. Anonymous reads got 200 under `NotIpAddress`, and under
  a range that covered the proxies.
- **Cause:** The header's first entry was returned without being compared with the trusted proxies.
- **Fix:** Every entry is compared. If all are trusted, the source is unknown, and no condition holds.
- **Test:** `SourceAddressTest.TrustedProxyIsNeverTheSource`, and `test_source_condition_trusts_only_configured_proxies`.
