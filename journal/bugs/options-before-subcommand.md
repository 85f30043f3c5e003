# `--set` before the subcommand was dropped (tools-3)

- **Found by:** a tester (a model).
- **How it showed:** `picket --set monitors=B ... put ... --set OTHER` wrote to the cluster of `PICKET_CONFIG`. `bench`
  and `local up` ignored the options before them in any case. `--start-after= --long` took `--long` as the value.
- **Cause:** CLI11 replaces a vector for each command level, and `bench` and `local up` have options of their own. It
  also treats `--option=` as an option without a value.
- **Fix:** Each subcommand's `--config` and `--set` start with the values that precede it. `--option=` has an empty
  value.
- **Test:** In tests/cluster/test_objects.py: `test_options_before_the_subcommand_are_applied` and
  `test_empty_option_value_does_not_take_the_next_argument`.
- **Cost:** None.
