# toml++ is compiled from its headers into config_file.cc, so it adds no run-time dependency.
find_package(tomlplusplus REQUIRED)
picket_add_library(config picket_base)
