add_subdirectory(history)

find_package(pugixml REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
picket_add_library(bench picket_history picket_gateway nlohmann_json::nlohmann_json
                   pugixml::pugixml OpenSSL::SSL ${CSV_LIBRARY})

option(PICKET_BUILD_RADOS_BENCH "Build the load generator for Ceph (needs librados-dev)" OFF)
if(PICKET_BUILD_RADOS_BENCH)
  add_subdirectory(rados)
endif()
