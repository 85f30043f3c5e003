picket_add_library(erasure picket_base PkgConfig::isal)
