# Only for clang-tidy: test_library.py compiles it against the shared library, as a user would.
add_library(forking_client OBJECT EXCLUDE_FROM_ALL forking_client.cc)
target_link_libraries(forking_client PRIVATE picket::client)
