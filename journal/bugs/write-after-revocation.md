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
  could have starved all writes. Waiting out the attempts in `revoke` always would cost 8 s each time.
- **Test:** tests/s3/test_rights_at_commit.py, and `CommitRightsTest` and `RandomRevocationTest` in `gateway_cluster_test`.

## A logged write committed after `revoke` had succeeded

- **Found by:** A model's review of that fix.
- **Cause:** If a group did not answer, `revoke` only waited until the attempts had expired. A write that is already in a log does not expire. It commits when its group recovers.
- **Fix:** `revoke` then exits with 5, and says that the key admits no new request. The recovering group cannot drop the write instead, since it may have been acknowledged.
- **Cost:** While any group is down, no revocation is confirmed, although it is in force.
- **Test:** `test_revocation_is_not_confirmed_while_a_logged_write_may_commit`.
