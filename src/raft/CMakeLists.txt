picket_add_library(raft picket_base)
