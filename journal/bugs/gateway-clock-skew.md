# A gateway with a wrong clock refused every signed request, and was reported as healthy

- **Bug:** K19. Known from earlier reviews by models.
- **Symptom:** With its clock 20 minutes off, `/readyz` was 200 and the health `ok`.
- **Cause:** Nothing compared the clock with another.
- **Fix:** The answer to a ping has the monitor's wall time. The closest of a majority of answers counts, so neither a
  delay nor one monitor's wrong clock adds an offset. The status reports one minute, and `/readyz` fails at 14.
- **Test:** tests/s3/test_clock_skew.py.
- **Cost:** None.
