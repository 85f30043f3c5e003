picket_add_test(scale picket_seed_run)
# The full scale needs several GiB and minutes; docs/testing.md has its command.
set_tests_properties(scale PROPERTIES ENVIRONMENT GTEST_FILTER=Small/*Failure.*)
add_test(NAME scale_failover_latency COMMAND scale_test --gtest_filter=-*/RackFailure.*:*/ZoneFailure.*)
add_test(NAME weakened_surge_excuses_stalls COMMAND scale_test --gtest_filter=StarvedHost.*)
set_tests_properties(weakened_surge_excuses_stalls PROPERTIES
                     ENVIRONMENT PICKET_SIMULATION_WEAKEN=surge_excuses_stalls
                     PASS_REGULAR_EXPRESSION "1 FAILED TEST")
add_test(NAME weakened_announce_map_to_all COMMAND scale_test --gtest_filter=MapDistribution.Rack*)
set_tests_properties(weakened_announce_map_to_all PROPERTIES
                     ENVIRONMENT PICKET_SIMULATION_WEAKEN=announce_map_to_all
                     PASS_REGULAR_EXPRESSION "1 FAILED TEST")
