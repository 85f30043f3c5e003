cmake_minimum_required(VERSION 3.25)
project(picket VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

option(PICKET_BUILD_TESTS "Build the tests and the simulator" OFF)
option(PICKET_TEST_HOOKS "Compile in coverage markers and weakened rules (never in a release)" OFF)
set(PICKET_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
include(cmake/precompiled_headers.cmake)

add_subdirectory(proto)
picket_add_subdirectories(src)
include(cmake/install.cmake)
if(PICKET_BUILD_TESTS)
  enable_testing()
  picket_add_subdirectories(tests)
  # Only for clang-tidy: the cluster tests build the example against an installed package.
  add_library(examples OBJECT EXCLUDE_FROM_ALL examples/put_and_get.cc)
  target_link_libraries(examples PRIVATE picket::client)
endif()
