# The return copied an upload to a key that the second site had purged

- **Found by:** A model that wrote the return's model of outcomes.
- **How it showed:** An upload was pending at the failover, and the second site then destroyed every version of its key. `apply-deletes` copied the upload, and exited with 0.
- **Cause:** Such a key looked like one that never arrived.
- **Fix:** The removal of a key's last version leaves a [trace](../removal-traces.md). A key with one from after the failover is named.
- **Test:** `test_purge_at_the_second_site_covers_an_unsent_upload`. The random histories now require this too.
