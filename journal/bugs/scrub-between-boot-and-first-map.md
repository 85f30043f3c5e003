# A scrub that started during a node's boot never ended

**Found by** a rare failure of `test_scrub_fails_beside_a_replaced_disk_that_is_empty` on a loaded machine.

**Symptom.** `picket scrub --wait` timed out. The scrub started 100 ms after a node's boot, and that node never ran it.

**Cause.** The node ignored the scrub in its first map. The monitors skip a node only if its boot is no older than the scrub, and the first map can be newer than the boot.

**Fix.** The node ignores only scrubs up to its boot's epoch.

**Test.** `CheckedIndex.ScrubEndsIfItStartsBetweenABootAndTheFirstMap`.
