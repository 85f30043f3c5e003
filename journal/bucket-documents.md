# Buckets' documents move to the monitors

## Problem

Policies, CORS rules and lifecycle rules were objects in one bucket. With the policy's group down, every
anonymous read of its bucket failed after 10 s. The monitors knew nothing of policies, so no command or
event showed what was public, and a backup lacked them. A gateway without a map found no policy, and answered 403.

## Options

| Option | Verdict |
| --- | --- |
| Keep the objects, and use the last policy that was read | A gateway that is cut off from one group would serve a revoked policy for ever, with no way to notice. |
| Keep the objects, report each change to the monitors, and let `bucket list` read the objects | Two writes that are not atomic, so the events can be wrong. `bucket list` would need every group. |
| Put the documents into the map | Every client and node would hold up to 340 KiB for each bucket. |
| A table beside the access keys, under their version (built) | One poll serves both. The reply names every document, and has the text of the changed ones. |

A gateway that has lost the monitors keeps its policies, as it keeps its keys. Nodes pass maps on, so it
learns that its copy is outdated, and then answers 503. Lifecycle rules delete data, and need a copy
younger than 3 s. A command to the monitors cannot be cancelled like a put, so a change carries the epoch at
which its client was still connected, and a deleted document leaves a tombstone.

## Migration

The feature version does not count gateways, and a gateway of 0.2.0 may outlive the last old node. It would
acknowledge the deletion of a policy that no longer has any effect. So the import has its own replicated state, and
starts only when the monitors list no such gateway. Until then, new gateways read and write the objects. An import with
one flag was wrong on paper: an attempt that failed half-way could bring back a policy that was deleted later.

0.2.0 stored its own rendering of a lifecycle rule, in which `<Filter Prefix="incoming/"/>` had become an empty
prefix. Nothing tells it from an intended rule. Keeping it deletes a bucket, and disabling it costs space, so
every stored rule that expires a whole bucket is disabled, with an event.

## What a review found

- A rebuild put a backup's deleted lifecycle rule and policy back in force. Both are now suspended, unless a running
  node's map has the backup's version. CORS rules grant no access, and stay.
- Keys had no freshness check at all: a gateway that was paused or cut off accepted a revoked key. They now follow the
  policy's rule. A late refresh counts as an outage only if a timer saw it while the process was running.
- A gateway of 0.2.0 that missed the import still acknowledged changes. The monitors now refuse all its commands.
