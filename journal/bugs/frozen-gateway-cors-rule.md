# A frozen gateway applied a deleted CORS rule

- **Bug:** A variant of K38. Found by a tester (a model) in the fixes for 0.4.0.
- **Symptom:** The first preflight after a gateway was frozen with its clock got 200, 3 s after DeleteBucketCors.
- **Cause:** Only keys and policies were verified against another host's clock.
- **Fix:** CORS rules are verified too. If that fails, the gateway is cut off, and keeps its rules as documented.
- **Test:** `LeaseTest.GatewayThatWasFrozenWithItsClockUsesNoDeletedCorsRule`.
- **Cost:** One more round trip to a node for a preflight, an anonymous request, or a request with `Origin`. In the first
  3 s after a gateway is cut off, such a request waits up to 3 s longer.
