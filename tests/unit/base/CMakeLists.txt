picket_add_test(base picket_base)
