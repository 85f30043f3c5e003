picket_add_test(map picket_map)
