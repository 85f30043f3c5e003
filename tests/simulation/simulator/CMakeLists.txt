find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(picket_simulator ${sources})
picket_set_compile_options(picket_simulator picket_headers)
target_compile_definitions(picket_simulator PRIVATE
                           PICKET_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
target_link_libraries(picket_simulator PRIVATE picket_capacity_cluster CLI11::CLI11
                      nlohmann_json::nlohmann_json)

foreach(first_seed RANGE 1 1500 100)
  add_test(NAME seeds_from_${first_seed}
           COMMAND picket_simulator --seed ${first_seed} --seeds 100 --jobs 1)
endforeach()

# Seed 5 is an expected failure: see journal/bugs/expired-request-ids-fill-the-journal.md.
add_test(NAME status_seeds_from_1 COMMAND picket_simulator --status --seed 1 --seeds 4 --jobs 1)
add_test(NAME known_issue_status_seed_5 COMMAND picket_simulator --status --seed 5 --seeds 1)
set_tests_properties(known_issue_status_seed_5 PROPERTIES PASS_REGULAR_EXPRESSION
                     "seed 5 failed: P5: on full disks, no delete succeeds after a restart")
add_test(NAME status_seeds_from_6 COMMAND picket_simulator --status --seed 6 --seeds 95 --jobs 1)
foreach(first_seed RANGE 101 300 100)
  add_test(NAME status_seeds_from_${first_seed}
           COMMAND picket_simulator --status --seed ${first_seed} --seeds 100 --jobs 1)
endforeach()
add_test(NAME weakened_status_counts_every_member
         COMMAND picket_simulator --status --seeds 2000 --jobs 4 --detect status_counts_every_member)

file(STRINGS detected_rules.txt rules REGEX "^[a-z]")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS detected_rules.txt)
foreach(rule ${rules})
  add_test(NAME weakened_${rule} COMMAND picket_simulator --seeds 20000 --jobs 4 --detect ${rule})
endforeach()

# Which seeds miss a limit changes with the code. The target update_known_misses rewrites the list.
# The list cannot excuse seeds 1 to 16.
set(misses_option --known-misses ${PROJECT_SOURCE_DIR}/tests/simulation/capacity/known_misses.txt)
foreach(first_seed RANGE 1 40 4)
  set(command picket_simulator --capacity --seed ${first_seed} --seeds 4 --jobs 1)
  if(first_seed GREATER 16)
    list(APPEND command ${misses_option})
  endif()
  add_test(NAME capacity_seeds_from_${first_seed} COMMAND ${command})
endforeach()
# Each search ends at the first seed that detects the rule. Few surges need refusals to drain in time.
foreach(rule unlimited_node_window never_refuse)
  add_test(NAME weakened_${rule}_capacity_seeds
           COMMAND picket_simulator --capacity --seeds 2000 --jobs 4 --detect ${rule})
endforeach()
add_custom_target(update_known_misses USES_TERMINAL
                  COMMAND picket_simulator --capacity --seed 17 --seeds 24 ${misses_option}
                          --update-misses)
