picket_add_test_program(store picket_store picket_disk picket_net picket_test_support)
target_compile_definitions(store_test PRIVATE
  PICKET_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
picket_add_suite_tests(store StorePropertyTest)
