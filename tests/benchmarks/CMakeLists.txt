# Programs that measure one part by itself. They are built on request, and are not tests.
foreach(name transport disk store)
  add_executable(${name}_benchmark EXCLUDE_FROM_ALL ${name}_benchmark.cc)
  target_compile_options(${name}_benchmark PRIVATE ${PICKET_WARNINGS})
  target_link_libraries(${name}_benchmark PRIVATE picket_disk picket_store)
endforeach()
