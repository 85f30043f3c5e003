# Only for clang-tidy: the audit compiles the driver against the shared library, as a user would.
add_library(audit_driver OBJECT EXCLUDE_FROM_ALL native_driver.cc)
target_link_libraries(audit_driver PRIVATE picket::client nlohmann_json::nlohmann_json)
