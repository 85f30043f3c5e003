# cmake -S examples -B build/examples -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build/examples
cmake_minimum_required(VERSION 3.25)
project(picket_example LANGUAGES CXX)

find_package(picket REQUIRED)
add_executable(put_and_get put_and_get.cc)
target_link_libraries(put_and_get PRIVATE picket::client)
