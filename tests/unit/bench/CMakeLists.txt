picket_add_test(bench picket_bench)
