# Parsing these headers takes about 40% of the time of a typical file. A precompiled header is valid
# only with the options that it was built with, so all targets reuse one of these two.

set(common_headers <algorithm> <array> <atomic> <chrono> <deque> <filesystem> <functional> <map>
    <memory> <optional> <ranges> <set> <span> <string> <unordered_map> <vector>
    <boost/unordered/unordered_flat_map.hpp> <fmt/format.h> <google/protobuf/extension_set.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/map_entry.h>
    <google/protobuf/map_field_inl.h> <google/protobuf/message.h>)

function(picket_add_precompiled_header name)
  set(source ${PROJECT_BINARY_DIR}/empty.cc)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(${name} OBJECT ${source})
  target_precompile_headers(${name} PRIVATE ${ARGN})
  target_link_libraries(${name} PRIVATE fmt::fmt)
endfunction()

picket_add_precompiled_header(picket_headers ${common_headers})
if(PICKET_BUILD_TESTS)
  picket_add_precompiled_header(picket_test_headers ${common_headers} <gmock/gmock.h>)
  target_link_libraries(picket_test_headers PRIVATE GTest::gmock)
endif()

# `headers` is picket_headers or picket_test_headers.
function(picket_set_compile_options target headers)
  # CMake gives executables -fPIE, which would invalidate the precompiled header.
  target_compile_options(${target} PRIVATE ${PICKET_WARNINGS} -fPIC)
  target_precompile_headers(${target} REUSE_FROM ${headers})
endfunction()
