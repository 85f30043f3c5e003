picket_add_test(server picket_server)
