picket_add_library(base picket_proto fmt::fmt spdlog::spdlog PkgConfig::xxhash Boost::headers
                   Threads::Threads)
