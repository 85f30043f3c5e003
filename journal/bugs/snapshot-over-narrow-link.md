# A snapshot made no progress over a narrow link

Bug: leads-13. Found by a tester (a model).

## How it showed

An empty replica behind 0.5 Mbit/s never got an index of 1.2 MB.

## Cause

A page had up to 1 MiB, which takes 17 s on that link. The receiver requested it twice more, and discarded the transfer after 7 s.

## Fix

A page ends at 64 KiB, and has at most 1,024 request ids. A page size that adapts to the link would need a new field and a second timer.

## Tests

`NarrowLinkSnapshot.CompletesWithDefaultPages` was an expected failure. The tester's case passes. `SlowBackup.ReceivesASnapshotOverANarrowLinkWithFewRepeatedPages`
counts six pages of 2.6 s each, so its index and its link are now a sixteenth, with the same limit.

## Cost

A snapshot takes 16 times as many round trips: 160 for an index of 10 MB.
