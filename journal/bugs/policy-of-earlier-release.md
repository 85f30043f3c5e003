# A policy that 0.2.0 had accepted made public reads fail

- **Bug:** upgrade-8. Found by a tester (a model) on 0.3.0.
- **Symptom:** After the upgrade, a policy with `"Sid": null` gave 503 for every anonymous read, with the health `ok`.
- **Cause:** Stored text went through the stricter parser for new policies.
- **Fix:** `parse_stored_policy` accepts what 0.2.0 did. Gateways report a document that they cannot parse in the
  status.
- **Test:** `DocumentImportTest.PolicyThatOnlyTheEarlierReleaseAcceptsStaysInForce`.
- **Cost:** If 0.3.0 imported such a policy, it applies again, but `bucket list` shows it only once it is put again.
