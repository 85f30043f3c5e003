find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(picket_simulator ${sources})
target_compile_options(picket_simulator PRIVATE ${PICKET_WARNINGS})
target_compile_definitions(picket_simulator PRIVATE
                           PICKET_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
target_link_libraries(picket_simulator PRIVATE picket_seed_run CLI11::CLI11
                      nlohmann_json::nlohmann_json)

add_test(NAME simulation_seeds COMMAND picket_simulator --seeds 1000 --jobs 2 --coverage)
set_tests_properties(simulation_seeds PROPERTIES PROCESSORS 2)

file(STRINGS detected_rules.txt rules REGEX "^[a-z]")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS detected_rules.txt)
foreach(rule ${rules})
  add_test(NAME weakened_${rule} COMMAND picket_simulator --seeds 10000 --jobs 1 --detect ${rule})
endforeach()
