pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
picket_add_library(store picket_erasure OpenSSL::Crypto PkgConfig::rocksdb)
