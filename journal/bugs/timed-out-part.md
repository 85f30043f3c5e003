# A timed-out part replaced a later one

Found by two testers (models), in the fix of timed-out-write-order.md.

## How it showed

A part's commit stayed in the network while the nodes were frozen with their clocks, and timed out. The part was uploaded again. The first
commit then arrived, and the completion got `InvalidPart`. A timed-out abort likewise removed the upload after a later part.

## Cause

Stamps order the writes of one key, and each writer of a part has a record with its own key.

## Fix

The commits of an upload's parts are ordered under the key that all of them consume. Each also counts as a write of the upload's record.

## Tests

`UploadOrder.*` failed before. The testers' cases pass.

## Cost

A commit that closely follows another of the same upload may need a confirmation, which is one round trip.
