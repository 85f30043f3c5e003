find_library(RADOS_LIBRARY rados REQUIRED)
add_executable(picket-rados-bench main.cc)
target_compile_options(picket-rados-bench PRIVATE ${PICKET_WARNINGS})
target_link_libraries(picket-rados-bench PRIVATE picket_bench ${RADOS_LIBRARY})
