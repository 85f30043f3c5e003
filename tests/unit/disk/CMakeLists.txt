picket_add_test(disk picket_disk)
