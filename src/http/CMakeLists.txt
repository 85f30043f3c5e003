picket_add_library(http picket_net)
