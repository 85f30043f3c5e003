picket_add_test(http picket_http)
