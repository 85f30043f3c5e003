# A rebuild from a backup of 0.2.0 left the upgrade unfinished

- **Id:** A lead of t18.
- **Found by:** A tester (a model), on the programs of the unreleased 0.4.0.
- **How it showed:** After an upgrade and a rebuild from a backup of 0.2.0, `bucket list` said that the upgrade was
  unfinished until a gateway restarted. The policies and rules were gone, and no message said so.
- **Cause:** A gateway ran the import once per process. Such a backup holds no documents, and the first import had
  deleted their objects.
- **Fix:** A gateway repeats the import whenever the monitors lack it. The documents cannot be restored, because no copy
  is left: the rebuild's result and event say so, as they do without a backup.
- **Test:** `test_rebuild_from_a_backup_before_the_import_finishes_the_upgrade_again`.
- **Cost:** None.
