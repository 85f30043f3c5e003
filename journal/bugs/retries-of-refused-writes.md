# A burst of puts to an overloaded node caused 40% more requests (K52)

- **Found by:** a model, which ran a loosened test in its original form.
- **How it showed:** 10,000 puts in a second, which the node all refused, caused 13,979 requests.
- **Cause:** A refusal is quick, so it closes no window. Only its own backoff limited each put's retries.
- **Fix:** A budget for each node: a burst of 256 retries, 100 more a second, and two for each reply that is not such a refusal. A write
  without a token proceeds as if the node had refused it again. The burst now causes 10,295 requests.
- **Tests:** `OverloadedNodeTest.GetsFewRetriesInAShortBurst`. `ServesEveryWaitingPutSoonAfterItRecovers` shows that the budget starves no put.
- **Cost:** A refused write can wait for one or more further backoffs while its node refuses most requests.
