picket_add_library(map picket_base)
