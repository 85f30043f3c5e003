# An abandoned change of versioning or notifications undid a later one

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** A client gave up on `Suspended` at a slow gateway, and put `Enabled` through another one. The bucket ended up suspended. An
  abandoned empty notification configuration removed a later webhook in the same way.
- **Cause:** The gateway checked the connection once. The monitors fenced the late command, but the gateway repeated it with the next fencing token.
- **Fix:** The connection is checked before each token is used. A later change begins after that token was issued, and so invalidates it.
  CreateBucket and DeleteBucket do the same.
- **Test:** `CommitRightsTest.AbandonedCommandDoesNotUndoALaterOne`.
