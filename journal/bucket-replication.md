# Replicating a bucket: late requests, loops and the initial copy

## Late requests

The design signed each request with a time before the lease's last renewal, relied on S3's limit of 15 minutes, and delivered the key
again after 35 minutes. That converges, but a frozen gateway can undo a delete for those 35 minutes. Three servers were probed, on loopback:

| | MinIO 2025-01-20 | SeaweedFS 4.18 | Garage 2.2.0 |
| --- | --- | --- | --- |
| Header signature 1,000 s and 2 h old | 403 | 403 | **200**; 400 at 25 h |
| Presigned URL 2 s after its expiry | 403 | 403 | 400 |
| Presigned for 5 s, last byte after 20, 45, 130 s | **200**, 503, 503 | **200, 200**, 500 | **200, 200, 200** |
| PUT of `/lead` | stored as `lead` | stored as `lead` | stored as `lead` |
| `a//b`, `./here`, `../up` | refused | renamed or dropped | kept |
| Listing in byte order | yes | no | yes |
| Tags | yes | yes | 501 |

So the limit of 15 minutes is not general, but the expiry of a presigned URL is. Options:

- **Conditional writes.** `If-None-Match: *` holds again after the delete, which is the case that matters. Rejected.
- **A header signature backdated by 15 minutes.** Needs no presigning, but fails with Garage.
- **A presigned request that expires before the lease.** Chosen. The expiry comes from the destination's `Date`, so a clock offset between
  the sites neither blocks requests nor extends them. The price is that a key with an unknown outcome waits for the lease's end.

Picket checks the expiry before each attempt to commit.

A deadline bounds what one PUT can carry: 64 MiB in 14 s needs 38 Mbit/s. Parts have no deadline, because only the completion changes the object.
A window of bytes keeps requests short, and a PUT that times out right after a successful comparison makes larger objects go as parts.

## Late bodies

No other store checks the expiry when the body ends. The first version reset the connection at the deadline, and repaired the key after 35 minutes.
A proxy that held a put's last byte still undid a delete at MinIO for that long. Options:

| Option | Why not |
| --- | --- |
| Conditional puts | As above, `If-None-Match: *` holds again after the delete. |
| Block the key's next change for the 35 minutes | Garage showed no limit for a body, so it is no proof. Every change of primary would also delay deletes, and a planned failover, by 35 minutes. |
| Put to a temporary key, then CopyObject, which has no body | It keeps the ETag, but temporary keys show in listings, versions and events, and the copy runs long after its expiry was checked. |
| **Always a multipart upload, which the next delivery aborts** | Chosen. Only the completion changes the object, and an abort stops it however late it is. |

Only the last was built. The next gateway does not know the upload's id, so it lists the key's uploads. That listing is complete: a completion that the store
has accepted began within its lease, so its upload existed before the next lease. Only a delivery that may be a repeat pays for the listing.

The price is three requests instead of one for each small object, and an ETag that ends with `-1`. Replication to Picket is unchanged.
An initial copy of 3,000 objects of 6 KiB to MinIO made 288, 431 and 528 a second before, and 244, 324 and 265 after, in alternating runs at a load average above 100.
PutObjectTagging has a body too, so tags travel with the upload, and new tags send the object again. An empty object and the removal of all tags have no body.

The test with the held byte passes with MinIO, and passed once with conda-forge's SeaweedFS and Garage. Two wrong guesses showed there:

- MinIO refuses an upload of `a/`, although it accepts a put. Such a key with a body now stays pending.
- SeaweedFS reports `EncodingType` `url` for uploads without encoding their keys, and answers ListParts of an aborted upload with 200.
  So a listed key matches in either form, and the check of a new destination sends a part instead.

A tester then found two faults in this change:

- While the destination was upgraded from 0.4.0, its kind changed with each response. An object of 17 MiB was read for one put, and then sent as both of its parts. A delivery now samples the kind once.
- Any error on a tagged upload counted as a refusal of the tags, so a 503 left a version without them. Only 400 and 501 count now.

## Renamed keys

All three stores turn `/lead` into `lead` without an error, so deleting the first at the source would delete the copy of the second. The first
check compared the key in the response to CreateMultipartUpload, which writes nothing. SeaweedFS echoes `./here` and then overwrites `here`, so the gateway now writes a
temporary object with the same pattern, and lists it. SeaweedFS also accepts `trail/` and drops its body, so such a copy is read back.
Garage refuses the signature of a metadata value with two spaces in a row; that key stays pending.

## Loops

A marker on each copy that stops it from being replicated again would allow two directions, but those still overwrite each other's newer
writes. Refusing replicated writes into any bucket that is a source prevents cycles of every length, but a new replication from a destination then
stopped the one into it. The last edge of any cycle leads into a source, so refusing only its creation is enough, and allows chains.

## The initial copy

- **In the gateways, not in the command.** A copy can take days, and only gateways may call the destination.
- **No merge of two listings.** A listing shows neither metadata nor tags, an ETag of the native API proves nothing, and SeaweedFS lists in another
  order. The sync enqueues the destination's keys that the source lacks, then all of the source's. The delivery compares digests.
- **Progress at the monitors.** A row that enqueues its successor would fork at each repeated delivery.
- **No automatic sync after a gap or a loss.** A sync deletes. After `accept-loss` or a failover, the destination may have the only copy.

## What a tester found

| Find | Cause | Fix |
| --- | --- | --- |
| After a change of the URL, 164 of 300 keys went to the old site, and the status was complete | A gateway's copy of the destination may lag for 3 s | A delivery needs a state from the monitors that is as new as its map |
| Two sources for one bucket | URLs were compared as text | Each other destination is asked for the check's upload |
| `sync` compared nothing | It joined a sync whose scans had ended | It always starts again |
| The return undid an unsent delete, and destroyed unsent tags | The second site still had the object; tags were changed in place | `apply-deletes`; a sync writes a new version |
| 1,000 keys with 403 delayed others by 90 s | The status code decided whether the destination was down | A listing decides |
| MinIO hid `a/b` beside `a`, and `e__XLDIR__` replaced `e/` | Unknown limits of its keys | Two more probes. Such a store costs one listing for each put. |

## Speed

The first version hashed every body on the feed's loop, which also renews leases and posts webhooks. On a busy machine it drained photos at 362 MiB/s with
0.9 cores. With the hashes on the worker pool, a quiet machine drained 580 to 819 MiB/s with 1.4 to 2.1 cores. The two figures are not from one machine:
in the paired run, the first version stopped at a false gap before it reached the photos.

That run did compare thumbnails (medians of three). One HEAD instead of two raised a sync of equal objects from 9,470 to 11,090 a second. Offering the application's
rows before a sync's lowered the lag's p99 during a sync from 51 to 35 ms. The two changes were not measured apart. The initial copy stayed at about 13,000 a second.
