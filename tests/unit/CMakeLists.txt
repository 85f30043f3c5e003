picket_add_subdirectories(tests/unit)
