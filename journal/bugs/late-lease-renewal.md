# A late renewal of a gateway's lease failed requests

Found by `test_rolling_upgrade_fails_no_request` on a saturated machine. No release had it.

## How it showed

A stall of the shared disk silenced the monitors for 3 s, and delayed all requests for 1 s. Ten writes got 503 within 60 ms.

## Cause

A gateway refused requests from the instant at which its lease of the keys ended, although its poll of the nodes was under way.

## Fix

For 3 s after the lease's end, requests wait for its renewal. None is served without a valid lease.

## Tests

`LeaseTest.RequestWaitsForARenewalThatIsBrieflyLate` failed before.

## Cost

A gateway that is cut off sends its first 503 up to 3 s later.
