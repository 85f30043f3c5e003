add_subdirectory(fake)
picket_add_test(client picket_fake_cluster)
