# Open: the second site, events and security

Earlier reviews by models found these, and a model examined them again. Each has a strict expected failure.

## No fix is possible within Picket

| Bug | Why | Test |
| --- | --- | --- |
| A completion from a site that is down replaces a newer object at another store. | The request is in the network, the store checks its expiry only in the header, and no process of Picket runs. | `CompletionFromASiteThatIsDownReplacesNoNewerObject` |
| Another store applies an accepted request late. | No S3 call shows or cancels it. The recheck repairs it. | `DeleteThatTheStoreHasDelayedRemovesNoNewerCopy` |
| A store cannot hold a key. | Under another name, the application would not find it after a failover. | `KeyThatTheStoreRenamesIsDelivered` |
| Webhooks miss events after a loss. | The rows were on the lost disks, with their writes. | `KnownIssueAcknowledgedWriteGetsItsEventAfterALoss` |
| An event is repeated after later ones. | A lost response looks like a lost request, and a frozen gateway can send at any time. A synchronous trim would only narrow it. | `NoEventArrivesAfterALaterOneOfItsKey` |
| An unnamed balancer with a public address is the source. | It sends the same bytes as a client that forges `X-Forwarded-For`. Refusing every address until the proxies are stated would break each direct deployment. | `KnownIssueUnstatedPublicBalancerIsNotTheSource` |
| A gateway of 0.5.0 has that release's holes. | It is released, and withholding its keys would stop service in each upgrade. | `test_no_write_commits_after_its_revocation` |
| Deleted bytes share a block with an unreadable body. | [Writing that block](unreadable-body-prevents-erasure.md) may destroy the last copy. | `KnownIssueBytesInTheBlockOfAnUnreadableBodyAreErased` |
| `restore --delete-newer` adds a marker. | The earlier delete left no record. | `test_delete_newer_keeps_a_key_whose_object_left_no_trace` |

## A fix exists, and was not built

| Bug | Fix | Test |
| --- | --- | --- |
| The delayed copy of an empty `a` hides `a/b` at MinIO. | Send it as an upload, [which the child can abort](marker-hides-nested-keys.md). That would change the ETag of empty objects. | `CopyOfADeletedEmptyParentHidesNoKey` |
| A full backlog needs a sync. | Start it automatically. A sync deletes and reads everything at both sites, so an operator starts it today. | `DestinationCatchesUpWithoutAnOperator` |
| The destination's own losses go unnoticed. | A periodic sync, which is a feature. | `LossAtTheDestinationIsRepairedOrReported` |
| A later rule counts from an equal object's first upload. | Send every older copy again. Each return would then send the whole bucket. | `RuleThatFollowsASyncCountsFromTheLastUpload` |
| A purge is not replicated. | Replicate version ids. A wrong purge would then destroy both sites' versions. | `test_purge_of_a_noncurrent_version_reaches_the_destination` |
| A repeated completion gets 404. | Keep a record of each completed upload, at one more row for each. | `test_completion_may_be_repeated_after_any_later_puts` |
| An event that has failed four times shares one retry a second. | More retries, which load a webhook that is down. | `KnownIssueEventThatHasFailedOftenWaitsOnlyForItsOwnRetryDelay` |
| A slow part delays `replication remove`. | Cancel a request in flight, which the HTTP client cannot do. | `RemovalEndsBesideASlowPart` |
