# A write committed long after its key was revoked

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A replicated copy was crossing a slow link when the operator revoked the first site's key for a failover. It
  committed 8 s later, over an object that the application had since written.
- **Cause:** The key was checked only when the header arrived.
- **Fix:** Three checks, because each alone leaves a window.
  - The gateway looks the key up again before each attempt to commit, and sends none without a lease.
  - The attempt carries the version of the gateway's keys. The map has the epoch of the last revocation for each of 64 hash slots
    of key ids, and a primary refuses an older attempt. The gateway reloads its keys, and then repeats or cancels the write. `revoke` waits until every primary has that map.
  - The monitors refuse a call on a bucket whose key is gone.
- **Cost:** One lookup in a map for each attempt. A revocation delays the writes of the keys in its slot by one reload. `revoke` takes a round trip to every
  node, or the request timeout if a group is down. An upload whose gateway loses its lease now fails.
- **Considered:** Comparing with `access_key_version`, which needs no new field. Every change of a bucket's document raises that, so one tenant
  could have starved all writes. Waiting out the attempts in `revoke` always would cost 8 s each time; it remains for a group that does not answer.
- **Limit:** In that last case the bound is by time. An attempt whose lifetime has doubled after an expiry could outlast it, if its primary
  also still lacks the map and has a quorum.
  A write that was logged earlier, in a group whose backups' disks hang, also commits after `revoke` has returned. It precedes every later write.
  Failing `revoke` while any group is silent would close that, but break the older promise that a revocation is confirmed with most nodes down.
- **Test:** tests/s3/test_rights_at_commit.py, and `CommitRightsTest` and `RandomRevocationTest` in `gateway_cluster_test`.
