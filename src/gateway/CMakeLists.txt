find_package(pugixml REQUIRED)
pkg_check_modules(gateway_isal REQUIRED IMPORTED_TARGET libisal)
picket_add_library(gateway picket_client picket_net pugixml::pugixml PkgConfig::gateway_isal
                   OpenSSL::SSL)
