# Two limits of recovery that stay

- **Found by:** The project's own records of release 0.5.0.

## An unnoticed rollback, and a second lost disk

A write is on members A and B. B is rolled back to just before it, with its marker gone and before the monitors have its position.
A's disk is then lost. B, C and the monitors now hold exactly the bytes that they would hold had the write never been sent. So no rule can
refuse in the first history and go on in the second, which is a plain power cut with one dead disk. An operator knows no more than they do.
Only acknowledging at all three members would help, and then one slow or dead node would stop every write.
The model's case `two_silent_rollbacks` shows the loss.

## `--force` and `skip_unreadable_data`

Both are given when the newest copy cannot be read. Without them, the rebuild and the start refuse. What can be saved later is:
a newer copy that appears is kept, and [a late disk brings its buckets](forced-rebuild-omits-buckets.md).
