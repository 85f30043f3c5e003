picket_add_test(config picket_config)
