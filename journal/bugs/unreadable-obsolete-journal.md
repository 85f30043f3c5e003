# An unreadable obsolete journal stopped a node's start

Bug: t9-4. Found by a tester (a model).

## How it showed

A disk had been full once, and the index was flushed long ago. With the first sector of `index/journal-0` unreadable, the start failed.

## Cause

Every read error of a journal file failed the start, whether or not the index needed the file.

## Fix

The start skips the file if the log after the index's checkpoint is complete. It then truncates the file, whose content could otherwise
become readable again and override later writes. If the log is incomplete, the start fails with the read error and changes nothing.
Taking the file as empty in that case would discard the index over an error that can end.

## Tests

`test_node_starts_with_an_unreadable_obsolete_journal`. `IndexCorruptionTest.UnreadableJournalOfAnOutdatedIndexOnlyFailsTheStart`
covers the incomplete log.

## Cost

Such a start reads the end of the log twice.
