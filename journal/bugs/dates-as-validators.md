# Two conditions on dates passed for a replaced version

- **Id:** K16
- **Found by:** The project's earlier work, by models, had recorded it as a limit. A tester, which is a model, showed
  both cases on real processes.
- **How it showed:** A download that resumed with `If-Unmodified-Since` got the bytes of a replacement from the same
  second. And a date that 0.2.0 had stored from a fast clock got 304 for the object's replacement, once that date had
  passed.
- **Cause:** `If-Unmodified-Since` ignored the mark that an earlier version may share the second. `If-Modified-Since`
  took every past date after the object's time as proof, although 0.2.0 may have given such a date to an earlier
  version.
- **Fix:** A date validates a read only if it is exactly the version's time, and the version has no mark.
  `If-Unmodified-Since` also holds for a later date. Nothing records which times 0.2.0 gave to versions that are gone,
  so no narrower rule is safe. `x-amz-copy-source-if-modified-since` still refuses the copy for a later date, because
  there the refusal is the safe side.
- **Test:** `ModifiedTimeTest.FutureTimeThatRelease020StoredHidesNoReplacement`, and
  `OnlyASecondVersionInOneSecondLosesItsDateAsAValidator`, which now checks both headers.
- **Cost:** A client that sends its own time in `If-Modified-Since`, and not the object's `Last-Modified`, gets 200 in
  place of 304. A marked version fails `If-Unmodified-Since` with its own date.

## A later date gets 304 again

That cost broke RFC 9110, section 13.1.3. The doubt concerns only clusters in which a release before 0.3.0 has stored a
time, so the map now has `has_only_ordered_times`. The monitors set it with a cluster's first bucket.

| Option | Why not |
| --- | --- |
| A mark in each object | The version with the future time may be deleted before its successor is put. |
| A mark in each bucket | A bucket can be created again under its name. |
| Deriving it for existing clusters | No release recorded its origin, and the monitors trim their events. |

An upgraded cluster therefore keeps the strict rule, unless its operator sets `gateway_trusts_stored_times`.
