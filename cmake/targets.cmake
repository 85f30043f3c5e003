# Compiler options, and the functions that declare one target for each directory.

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # ccache needs these two to cache files that use a precompiled header.
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE_PROGRAM})
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fpch-preprocess>
                      "$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>")
endif()
find_program(MOLD_PROGRAM mold)
if(MOLD_PROGRAM)
  add_link_options(-fuse-ld=mold)
endif()
add_link_options(-Wl,--as-needed)
if(PICKET_SANITIZERS)
  add_compile_options(-fsanitize=${PICKET_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${PICKET_SANITIZERS})
  # Boost.Asio has memory fences, which TSan ignores.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()
if(PICKET_TEST_HOOKS)
  add_compile_definitions(PICKET_TEST_HOOKS)
endif()

set(PICKET_WARNINGS -Wall -Wextra -Werror -Wno-missing-field-initializers
    # g++ 12 reports these inside libstdc++ for correct code (GCC bugs 105329 and 80635).
    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized>
    # With a precompiled header, it also reports these for a move of a long std::string.
    $<$<CXX_COMPILER_ID:GNU>:-Wno-array-bounds -Wno-stringop-overflow -Wno-stringop-overread>
    # Clang 19 reports this inside std::stable_sort of libstdc++ 12.
    $<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)

function(picket_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Declares the static library picket_<name> from every .cc file of the current directory, and of
# its subdirectories that have no CMakeLists.txt. The other arguments are its dependencies.
function(picket_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc */*.cc)
  file(GLOB list_files */CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    file(GLOB excluded_sources ${directory}/*.cc)
    list(REMOVE_ITEM sources ${excluded_sources})
  endforeach()
  add_library(picket_${name} STATIC ${sources})
  target_include_directories(picket_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  picket_set_compile_options(picket_${name} picket_headers)
  target_link_libraries(picket_${name} PUBLIC ${ARGN})
endfunction()

# Declares the GoogleTest program <name>_test from every .cc file of the current directory.
function(picket_add_test_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  picket_set_compile_options(${name}_test picket_test_headers)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
endfunction()

# Declares that program, and one ctest entry for all of its tests.
function(picket_add_test name)
  picket_add_test_program(${name} ${ARGN})
  add_test(NAME ${name} COMMAND ${name}_test)
  # A test that cannot run counts as failed.
  set_tests_properties(${name} PROPERTIES FAIL_REGULAR_EXPRESSION "\\[  SKIPPED \\]")
endfunction()

# Adds the ctest entry <name>.<suite> for each suite of <name>_test, so that they run in parallel.
# The other arguments are long suites, which start first.
function(picket_add_suite_tests name)
  set(script ${CMAKE_CURRENT_BINARY_DIR}/${name}_suites.cmake)
  file(GENERATE OUTPUT ${script} CONTENT
       "include([[${PROJECT_SOURCE_DIR}/cmake/add_suite_tests.cmake]])
        add_suite_tests(${name} [[$<TARGET_FILE:${name}_test>]] ${ARGN})\n")
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${script})
endfunction()
