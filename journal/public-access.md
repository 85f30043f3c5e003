# Public-access blocks, source addresses and disabled ACLs

## Where a block is enforced

A block must hold as the deletion of a policy does. A gateway of 0.4.0 may still run, because the feature version waits only for
monitors and nodes.

| Option | Problem |
| --- | --- |
| Each gateway reads the block beside the policy | A gateway of 0.4.0 ignores the block. Two gateways can accept a block and a public policy at once. Documents load in pages, so a copy can combine a new policy with an old block. |
| The monitors refuse gateways of 0.4.0 once a block exists | One bucket's block stops every bucket on those gateways. |
| The monitors delete the policy | S3 keeps it, and OpenTofu would put it again. |
| **The monitors mark the policy** | Chosen. |

The change that stores a block also sets `is_blocked` of the policy, with a new epoch, and waits for the same confirmations as any
change of a document. A gateway decides from one document. The monitors send a blocked policy as suspended too, which 0.4.0
answers with 503. They do not parse policies: a new gateway declares that one has only fixed sources, so every policy from 0.4.0
counts as public. A gateway of 0.4.0 cannot parse a `Condition`, and answers 503 for that as well.

`BlockPublicPolicy` is checked in the monitors, which order it against the block. The gateway checks first, only to answer 403: 0.4.0
translates no status of the monitors into that.

Three things would have made a block weaker than a deletion:

- The documents' limit of 32 MiB would refuse a block. Blocks are exempt.
- A rebuild suspends documents that may be outdated. An outdated block only restricts, so it stays in force.
- A key with only the right configure could publish by lifting a block. That needs the right publish.

A rebuild loses a block that is newer than its backup. The backup's policy is then suspended, as after a lost deletion.

S3 gives a new bucket a block. That would break the documented way to publish, so Picket does not.

## The source address

`X-Forwarded-For` counts only from `gateway_trusted_proxies`, and is read from the right, because a client writes its left end. A
trusted proxy that sends no entry gives an unknown source and not its own address: a policy for 10.0.0.0/8 would otherwise open the
bucket when the proxy's configuration is wrong. The PROXY protocol would serve balancers that do not read HTTP. It is not built.

S3's manual also restricts sources with `Deny` and `NotIpAddress`. That would apply to access keys too, so it is refused.

## Ownership controls

A constant answer would do, except that a tool may wait after DeleteBucketOwnershipControls until a get finds none. So the
deletion is stored as a document without effect.

## Checked with

OpenTofu 1.11.5 with the AWS provider 6.46.0 applied a bucket with tags, ownership controls, a block, a policy with `aws:SourceIp`,
CORS rules, lifecycle rules and an object. It planned no change, changed a tag, and destroyed all of it. The lifecycle
rules took 55 s, in which the provider read them ten times. The provider is a download of 315 MB, so the tests use boto3.

Of the 886 cases in `test_s3.py` and `test_headers.py` of ceph/s3-tests, 281 passed before and 302 after, and none that passed fails.
Most of the others need encryption, versions, locks, tags on objects, a second account or policies beyond public reads. About 90 set
an ACL, which S3 refuses too under `BucketOwnerEnforced`. One expects the ACL `private` to fail a put; programs send that by default, so it
is accepted. A part's checksum is still not kept: it would add to the manifest that every read of the object loads.
