# Restoring a prefix, and versions through S3

A bad deploy deletes or replaces millions of objects while the application keeps running. One command must undo that at
10,000 keys a second, and be safe to interrupt and to repeat. All figures are from single runs with 6 nodes, 64 groups and bodies of about
100 bytes, on one 32-core host that also ran builds and tests (load 20 to 90). CPU times compare better than wall times.

## Listing the keys

| A million deleted keys | One listing of the bucket, with the next page requested early | One scan for each group, 32 at a time (chosen) |
| --- | --- | --- |
| Dry run | 54 s, 106 CPU-s on the nodes | 15 s, 23 CPU-s |
| Restore | 108 s (9,300 a second), 368 CPU-s | 90 s (11,100 a second), 332 CPU-s |
| The same command again | 113 s, 280 CPU-s | 2 s, 6 CPU-s |

I expected the writes to be the limit. But each page of a listing asks every group and waits for the slowest, and a restore needs no
order across keys. The repeated run was probably slow because each page passed the tombstones of all removed markers. A scan of
one group also lets the others go on while it is down. The rest is the nodes' work: about 310 µs for the removal of a marker,
against 100 µs for a put. Its profile is flat.

With faults, 750,000 keys were deleted and 250,000 replaced, beside a load of 600 requests a second. During that and the restore, 16
faults hit the cluster: power losses of a node and of a rack, pauses, partitions and kills of the monitor leader. One command restored
every key in 89 s, and all bodies read back right. The load had no error and a linearizable history. A run with 3 faults on a busier host took 149 s.

## Repeating a restore

| How a second run knows a copy | Verdict |
| --- | --- |
| A file of progress | It is lost with the host, and wrong after a user's write. |
| A metadata entry that names the source | It can exceed the metadata's limit, and an application would carry it into its next put. |
| Equal size, ETag, metadata and tags | The native API does not check ETags, so a bad object could stay. |
| **Those, and then equal bytes** | Chosen. It reads both versions, but only when all else is equal. |

A condition alone does not protect a user's upload that arrives before the scan reaches its key. So a key that was written after the
command's start is skipped, and `--until` carries that time into a second run.

## Conditions that were too weak

A tester found three races in the first version.

- The copy over a deleted key used `if_absent`. That also holds after a put and another delete, and after a purge, so the object returned.
- A copy in place used `if_version`, which a change of tags keeps. It restored a removed tag, by which a rule could expire the object.
- A purge removed the id `null`. Under suspension a newer marker can take that id, and its removal revived an old version.

The first two now use `if_change_version`, which names the key's newest object or marker. The purge names each row by its version.

## Rights

Without the right history, a version id can name only the current object: the gateway reads that and compares the id. Refusing every id
would break programs that pin the version of a HEAD. Deciding by the bucket's state in the gateway's map would reveal old versions while that is outdated.
Tagging a noncurrent version needs purge, because a tag can make a rule destroy it. Suspension needs purge even in a bucket that
never had versioning: a check of that state would race with another client's enabling.

A slow copy sends its header before the write has a version. S3 knows the id by then, and Picket does not. With versioning, the keep-alive
therefore starts after 20 s instead of 2 s, and only a slower copy lacks `x-amz-version-id`.

## Other clients

Of the 886 cases in `test_s3.py` and `test_headers.py` of ceph/s3-tests, 300 passed before and 370 after, in several processes. The second
run had lifecycle days of 10 s. The other accounts' keys had no right in the tests' buckets.
Cases that expect RGW's answer where S3's differs still fail, such as 204 for a delete with `If-Match` of an absent key.

OpenTofu 1.11.5 with the AWS provider 6.46.0 at first failed: it adds `ObjectSizeGreaterThan` 0 to every `And`. Dropping that element would expire
empty objects, which the rule excludes, so filters by size are implemented. It then applied a bucket with tags, versioning, lifecycle rules,
CORS rules, a policy, a public-access block and a tagged object. It planned no change, changed the tags, and destroyed the bucket with its 61 versions and markers.
