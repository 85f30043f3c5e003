picket_add_test(bench picket_history)
