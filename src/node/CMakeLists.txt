picket_add_library(node picket_client picket_erasure picket_group picket_monitor_client
                   picket_store)
