picket_add_library(history fmt::fmt)
