find_package(tomlplusplus REQUIRED GLOBAL)
picket_add_library(config picket_base tomlplusplus::tomlplusplus)
