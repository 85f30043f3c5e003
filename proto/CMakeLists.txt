file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_sources)
set(generated_headers)
foreach(schema ${schemas})
  get_filename_component(name ${schema} NAME_WE)
  list(APPEND generated_sources ${CMAKE_CURRENT_BINARY_DIR}/${name}.pb.cc)
  list(APPEND generated_headers ${CMAKE_CURRENT_BINARY_DIR}/${name}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated_sources} ${generated_headers}
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR}
          ${schemas}
  DEPENDS ${schemas})
add_custom_target(picket_proto_sources DEPENDS ${generated_sources})
add_library(picket_proto STATIC ${generated_sources})
target_include_directories(picket_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}>)
target_link_libraries(picket_proto PUBLIC protobuf::libprotobuf)
