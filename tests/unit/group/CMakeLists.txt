picket_add_test(group picket_group)
