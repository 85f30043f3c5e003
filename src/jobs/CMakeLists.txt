picket_add_library(jobs picket_client)
add_subdirectory(expiry)
