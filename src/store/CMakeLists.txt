pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
picket_add_library(store picket_base OpenSSL::Crypto PkgConfig::rocksdb)
