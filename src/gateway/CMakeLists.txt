find_package(pugixml REQUIRED)
picket_add_library(gateway picket_client picket_net pugixml::pugixml PkgConfig::isal
                   OpenSSL::SSL)
