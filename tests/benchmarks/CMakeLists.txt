# Programs that measure one part by itself. They are built on request, and are not tests.
foreach(name transport disk store outbox map)
  add_executable(${name}_benchmark EXCLUDE_FROM_ALL ${name}_benchmark.cc)
  target_compile_options(${name}_benchmark PRIVATE ${PICKET_WARNINGS})
  target_link_libraries(${name}_benchmark PRIVATE picket_disk picket_net picket_map picket_store)
endforeach()
add_executable(leader_benchmark EXCLUDE_FROM_ALL leader_benchmark.cc)
target_compile_options(leader_benchmark PRIVATE ${PICKET_WARNINGS})
target_link_libraries(leader_benchmark PRIVATE picket_monitor picket_test_support)
# The store allocates for each write, so it is measured with the allocator that the program uses.
if(TCMALLOC_LIBRARY)
  target_link_libraries(store_benchmark PRIVATE
    -Wl,--push-state,--no-as-needed ${TCMALLOC_LIBRARY} -Wl,--pop-state)
endif()
