# `--json` printed some control characters raw (K47)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** `picket list --json` printed U+009B and DEL of a key unescaped.
- **Cause:** JSON requires escapes only below U+0020, and the JSON library adds no others.
- **Fix:** `format_json` escapes U+007F to U+009F. The parsed value is unchanged.
- **Test:** `test_json_has_no_raw_control_character` in tests/cluster/test_objects.py.
- **Cost:** None.
