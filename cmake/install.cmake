# `cmake --install`: the programs, the client library with its CMake package, and the manual.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# The shared library exports only the API of include/picket, so a program that uses it needs none
# of Picket's dependencies to build.
add_library(picket_shared SHARED $<TARGET_OBJECTS:picket_client>)
add_library(picket::client ALIAS picket_shared)
set_target_properties(picket_shared PROPERTIES
  OUTPUT_NAME picket
  EXPORT_NAME client
  LINKER_LANGUAGE CXX
  VERSION ${PROJECT_VERSION}
  SOVERSION 4)
target_compile_features(picket_shared INTERFACE cxx_std_20)
target_include_directories(picket_shared INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(picket_shared PRIVATE picket_client)
target_link_options(picket_shared PRIVATE
  LINKER:--version-script=${PROJECT_SOURCE_DIR}/cmake/exported_symbols.map)

# The relocatable tarball has its dependencies in lib/picket. Unlike RUNPATH, RPATH also applies to
# the dependencies of those.
set_target_properties(picket PROPERTIES INSTALL_RPATH $ORIGIN/../${CMAKE_INSTALL_LIBDIR}/picket)
set_target_properties(picket_shared PROPERTIES INSTALL_RPATH $ORIGIN/picket)
# CMake pads the build tree's RPATH with empty entries, which mean the working directory.
set_target_properties(picket picket_shared PROPERTIES BUILD_WITH_INSTALL_RPATH ON)
# A build with OPENSSL_ROOT_DIR would otherwise load the system's OpenSSL, which has the same name.
set_target_properties(picket picket_shared PROPERTIES INSTALL_RPATH_USE_LINK_PATH ON)
target_link_options(picket PRIVATE LINKER:--disable-new-dtags)
target_link_options(picket_shared PRIVATE LINKER:--disable-new-dtags)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/picket)
write_basic_package_version_file(picket-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS picket)
install(PROGRAMS ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/picket-backup TYPE BIN)
install(TARGETS picket_shared EXPORT picket)
install(EXPORT picket NAMESPACE picket:: FILE picket-config.cmake DESTINATION ${package_directory})
install(FILES ${PROJECT_BINARY_DIR}/picket-config-version.cmake DESTINATION ${package_directory})
install(DIRECTORY include/picket TYPE INCLUDE)
install(FILES README.md CHANGELOG.md LICENSE TYPE DOC)
install(DIRECTORY docs examples TYPE DOC USE_SOURCE_PERMISSIONS)
install(DIRECTORY packaging/systemd packaging/prometheus packaging/grafana
  DESTINATION ${CMAKE_INSTALL_DATADIR}/picket)
