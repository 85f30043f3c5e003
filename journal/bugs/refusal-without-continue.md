# Debian's boto3 reported a refusal for the next, stored put

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** An empty put with `Expect: 100-continue` was refused. botocore 1.29's next put on that connection hung for 60 s and
  raised the same error, but was stored.
- **Cause:** That botocore mishandles a connection after a final response without `100 Continue`. The gateway closed it only if body bytes
  were unread.
- **Fix:** It closes the connection after every such response, which costs that client a new connection.
- **Test:** `test_refusal_without_100_continue_closes_the_connection`.
