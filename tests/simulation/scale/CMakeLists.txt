picket_add_test(scale picket_seed_run)
# The full scale needs several GiB and minutes; docs/testing.md has its command.
set_tests_properties(scale PROPERTIES ENVIRONMENT GTEST_FILTER=Small/*Failure.*)
add_test(NAME scale_failover_latency COMMAND scale_test --gtest_filter=-*/RackFailure.*:*/ZoneFailure.*)
