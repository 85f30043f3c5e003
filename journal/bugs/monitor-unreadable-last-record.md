# An unreadable last record of a monitor passed for a torn write

- **Id:** K6
- **Found by:** A model that reviewed 0.3.0 (review-3.md).
- **How it showed:** By reading: after a reboot such a monitor was unverified, not rolled back. With `picket monitor
  lost` on the entry's other holder, a committed entry was lost.
- **Cause:** The disk layer returned zeros for an unreadable block, and recovery could not tell them from an unfinished
  write.
- **Fix:** Recovery reads around unreadable blocks itself, and marks the directory as damaged. The monitor is then
  rolled back, and no declaration outvotes that.
- **Test:** `StorageTest.UnreadableLastRecordIsDamageAfterAReboot`, `StorageTest.FailedDeviceIsNotDamage`. The first
  was seen to fail when recovery does not mark the directory as damaged.
- **Cost:** An unreadable block in the unused part of the log file also counts as damage.
