# Clusters of parallel tests could share their addresses

- **Found by:** A search for the cause of one failure of `test_partition_moves_from_rack_to_rack`, whose partition had no effect for 180 s.
- **Cause:** `picket local up` draws one of 8,128 blocks of loopback addresses, and checks only its own port there. A partition drops packets by address,
  and its nftables table is named after the block. About 25 clusters run at once, so about one partition in 300 also cut another test's cluster, or replaced its table.
- **Not shown:** that this caused the failure. Two other guesses were wrong. Twelve processes installed and deleted such tables 4,052 times at once, and every one
  took effect. The test also passes when `nft` fails, and the servers discard messages instead.
- **Fix:** As root, each test process has its own network namespace. A failed test with a partition prints the rules in force.
