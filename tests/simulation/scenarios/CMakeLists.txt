picket_add_test(scenarios picket_seed_run)
set_tests_properties(scenarios PROPERTIES ENVIRONMENT GTEST_FILTER=-BoundedState.*)
add_test(NAME scenarios_bounded_state COMMAND scenarios_test --gtest_filter=BoundedState.*)

# Rules whose violation needs an execution that random seeds seldom reach.
function(add_weakened_scenario rule filter)
  add_test(NAME weakened_${rule} COMMAND scenarios_test --gtest_filter=${filter})
  set_tests_properties(weakened_${rule} PROPERTIES ENVIRONMENT PICKET_SIMULATION_WEAKEN=${rule}
                       PASS_REGULAR_EXPRESSION "1 FAILED TEST")
endfunction()
add_weakened_scenario(accept_message_of_older_interval Fencing.PeeringReplyOfAnEarlierInterval*)
add_weakened_scenario(accept_stale_report Membership.LateReportOfAFinishedBackfill*)
add_weakened_scenario(install_outdated_snapshot Recovery.SnapshotThatEndsWithinTheLog*)
add_weakened_scenario(hedge_across_intervals Reads.HedgedReadDoesNotCombineAnswers*)
add_weakened_scenario(no_lease_at_boot Reads.LeaseSurvivesTheRestartOfItsGrantor)
add_weakened_scenario(store_ignore_damage */DamagedLog.DoesNotExcuseALongDownMember/0)
