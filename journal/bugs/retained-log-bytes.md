# The log for an absent member was unbounded in bytes

Bug: stress-5. Found by a tester (a model) on release 0.3.0.

## How it showed

With one node down and 8 KiB of metadata for each put, the others grew to 2.1 GiB.

## Cause

Only the number of retained entries was limited.

## Fix

A group retains at most 512 bytes of keys and attributes for each of `log_retention_entries`: 2 MiB by default.

## Tests

`Recovery.LogForAnAbsentMemberIsBoundedInBytes` failed before. The tester's case passes.

## Cost

With large metadata, a returning member needs a snapshot sooner.
