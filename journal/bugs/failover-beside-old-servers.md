# At a second site in an upgrade, a copy could commit after the failover

- **Found by:** A model's review, which listed it as a known issue for feature version 5. It also held for a gateway of 0.5.0 at feature version 6.
- **How it showed:** A put that was admitted before `revoke` committed after `mark-failover`, and so counted as that site's write.
- **Cause:** Those servers check a key only when a request arrives.
- **Fix:** `mark-failover` then first waits 30 s, by which every copy has expired (F8). That is also its cost.
- **Limit:** A first site of 0.5.0 with a longer `feed_lease_ms` gives its copies a longer lifetime.
- **Test:** `test_no_copy_commits_after_mark_failover`.
