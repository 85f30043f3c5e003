# Open uploads hid later records from the reclaimer (core-7)

- **Found by:** a tester (a model).
- **How it showed:** With 1,100 open uploads in a group, a completed upload's unused part was still stored after 90 s.
- **Cause:** A pass read only the first records of the upload key space, up to the group's share of 65,536. Open uploads
  stay there for 7 days.
- **Fix:** A pass lists the whole key space, and applies the limit to each kind of record. Open uploads beyond the limit
  still age only after earlier ones have ended.
- **Test:** `ManyUploadsTest.OpenUploadsHideNoOtherWorkFromTheReclaimer`.
- **Cost:** Each pass lists all open uploads of its group.
