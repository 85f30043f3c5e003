# `read-copy` gave wrong answers for losses that older monitors recorded

- **Id:** none
- **Found by:** A model, while it fixed the other wrong answers of `read-copy`.
- **How it showed:** After `discard-copies` under 0.3.0, a lost write had `LOST = no`. After its `node lost`, a write that
  the group had kept could have `yes`.
- **Cause:** The command took the absence of the new fields for an exact version that was never raised.
- **Fix:** Every new loss has its original version. Writes that predate a loss without one are `unknown`.
- **Test:** `tests/s3/test_released_losses.py`.
- **Cost:** All such writes are `unknown`, also where the old answer was right.
