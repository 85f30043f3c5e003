picket_add_library(test_support picket_base)
target_include_directories(picket_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
