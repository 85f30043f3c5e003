picket_add_library(server picket_client picket_config picket_disk picket_expiry picket_faults picket_gateway
                   picket_http picket_jobs picket_monitor picket_net picket_node picket_store)
target_compile_definitions(picket_server PUBLIC PICKET_VERSION="${PROJECT_VERSION}")
