find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(picket ${sources})
picket_set_compile_options(picket picket_headers)

# journal/program-linking.md has the measurements for both of these.
if(NOT PICKET_SANITIZERS)
  find_library(TCMALLOC_LIBRARY tcmalloc_minimal REQUIRED)
  target_link_libraries(picket PRIVATE
    -Wl,--push-state,--no-as-needed ${TCMALLOC_LIBRARY} -Wl,--pop-state)
  # Binding the symbols of these two takes 40% of a command's start-up. mold takes every symbol from
  # the first library that has it, so the archives replace the shared libraries that follow.
  if(MOLD_PROGRAM)
    target_link_libraries(picket PRIVATE -l:librocksdb.a -l:libprotobuf.a bz2 lz4 snappy uring z zstd)
  endif()
endif()
target_link_libraries(picket PRIVATE picket_bench picket_local CLI11::CLI11)
add_dependencies(picket picket_backup)
