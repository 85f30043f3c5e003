# ctest includes this file. It asks `program` for its suites, so that none can be missed.
function(add_suite_tests name program)
  execute_process(COMMAND ${program} --gtest_list_tests OUTPUT_VARIABLE listing
                  RESULT_VARIABLE exit_code)
  if(NOT exit_code EQUAL 0)
    # This entry fails, and says why.
    add_test(${name} ${program} --gtest_list_tests)
    return()
  endif()
  # Only the lines of suites start with a name and a period.
  string(REGEX MATCHALL "\n[A-Za-z0-9_/]+\\." suites "\n${listing}")
  list(TRANSFORM suites REPLACE "[\n.]" "")
  string(REGEX MATCH "-.*" excluded_tests "$ENV{GTEST_FILTER}")
  foreach(suite ${suites})
    add_test(${name}.${suite} ${program} --gtest_filter=${suite}.*${excluded_tests})
    set_tests_properties(${name}.${suite} PROPERTIES FAIL_REGULAR_EXPRESSION "\\[  SKIPPED \\]")
  endforeach()
  foreach(long_suite ${ARGN})
    set_tests_properties(${name}.${long_suite} PROPERTIES COST 1000)
  endforeach()
endfunction()
