# One bucket's full webhook backlog stopped the lifecycle rules of other buckets

A model tester of release 0.5.0 let a webhook for expiries fail until `feed_max_bytes`. No object of a later bucket expired. The refused delete ended the group's pass, and each pass starts at the first bucket.

A failure now ends only the scan of its range, which the next pass repeats.

Test: `test_full_backlog_stops_no_expiry_in_another_bucket`.
