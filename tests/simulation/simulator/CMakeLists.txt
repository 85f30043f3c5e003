find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(picket_simulator ${sources})
target_compile_options(picket_simulator PRIVATE ${PICKET_WARNINGS})
target_compile_definitions(picket_simulator PRIVATE
                           PICKET_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
target_link_libraries(picket_simulator PRIVATE picket_seed_run CLI11::CLI11
                      nlohmann_json::nlohmann_json)
