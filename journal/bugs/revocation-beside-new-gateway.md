# A revocation stays unconfirmed beside a gateway that was cut off right after its start

- **Found by:** A model that reran the testers' cases on the real programs.
- **How it showed:** A new gateway was cut off with two of six nodes. `access-key revoke` exited with 5, also when it was
  repeated, in one of three runs. It succeeded in both runs that waited 6 s before the partition. The gateway answered 503 in all five.
- **Cause:** By the code, the gateway had not yet reported a map. The monitors must then allow for one with four nodes, in which
  two are a quorum.
- **Not fixed:** The error is on the safe side, and ends with the partition. A later bound on the gateway's map would change
  the rule that keeps a revoked key from working, for a window of seconds.
- **Documents:** docs/s3-access.md and the changelog stated a condition that was too weak, and now give the real one.
