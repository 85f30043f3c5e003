# A rebuild and `access-key confirm` undid a revocation and a public-access block

- **Found by:** A model tester of release 0.5.0. The manual had called it a limit.
- **How it showed:** A key was revoked and a bucket was blocked after the backup. After the documented steps the key worked, and a public policy was accepted.
- **Cause:** `confirm` activated every key that the operator had not revoked again. A block that the backup lacks looked like none.
- **Fix:** `confirm` takes the keys' ids. The rebuild marks every bucket's block as suspended, even an absent one, and that forbids public
  policies until the block is put or deleted. CORS rules are suspended like policies.
- **Tried:** Taking the newer state from running gateways. None may be left, and the monitors would trust a gateway with more than its credential allows.
- **Cost:** One more call for each public bucket. The status does not list closed buckets, since most are to stay closed.
- **Test:** `test_only_what_the_operator_confirms_admits_a_request` and `OutdatedBackupTest.EachBucketRefusesAPublicPolicyUntilItsBlockIsChanged`.
