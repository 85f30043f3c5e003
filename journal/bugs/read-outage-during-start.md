# Read errors during a start lost acknowledged objects

Found by a tester (a model).

- **How it showed:** Three nodes started while their devices failed all reads for 2 s. No byte had changed, but 40 of 40 photos were lost.
- **Cause:** A start took up to 64 unreadable blocks of a file as zeros, and its next checkpoint made that permanent. The monitors had the
  same mistake.
- **Failed attempts:** Three probes tried to tell an outage from a bad block: by a neighboring block, by a block that holds data, and after
  a delay of 10 s. Testers (models) defeated them with unwritten extents and with a read cache in the device. The probe is removed. The delay stays, so that a brief error costs no copy.
- **Fix:** A start that cannot read a block which may hold data changes nothing, and is repeated. It skips the block only after the
  holders of the other copies have answered that they are intact (`src/server/guarded_start.h`). It is then rolled back, so none of
  them gets that answer from it before it is repaired.
- **Tests:** `test_read_outage_of_every_copy_loses_nothing` failed before, for nodes and for monitors. See also
  `test_bad_blocks_are_repaired_once_the_other_copies_run`, `UnreadableBlockTest` and `DependentGroupTest`.
- **Cost:** Two new messages, which older releases ignore. A node with a bad block in the log after its checkpoint stays down while another
  member of any of its groups is down, damaged or of an older release. If that lasts, an operator must set `skip_unreadable_data`. `read-copy` no longer
  skips such a block.
