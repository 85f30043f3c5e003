# The argument `++` was taken for a separator

- **Found by:** A tester (a model).
- **How it showed:** `picket get BUCKET/KEY ++` did not write the file `++`.
- **Cause:** CLI11 ends a subcommand at `++`, and has no option against that.
- **Fix:** The argument is escaped for the parser, and every option restores it.
- **Test:** `tests/cluster/test_objects.py::test_get_writes_a_file_whose_name_is_two_plus_signs`.
- **Cost:** None.
