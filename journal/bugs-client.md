# Bugs that tests found in the client

## Abandoned uploads took twice their expiry to go

- **Symptom.** Seed 301 of `RandomUploadTest` still had 16 unneeded records after its wait. They
  went 25 s later.
- **Cause.** The reclaimer listed an upload's chunks once for each `client_stream_expiry_ms`, and
  needs two equal listings. So an upload expired only after twice that time.
- **Fix.** It lists four times as often, and keeps the time of the last change.
