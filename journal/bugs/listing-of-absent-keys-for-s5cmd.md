# Listings for s5cmd named keys that do not exist

- **Found by:** A tester, which is a model, in the unreleased [fix of tools-2](s5cmd-sync-and-control-characters.md).
- **How it showed:** With the key `a\x01b`, `s5cmd rm` of its prefix reported the removal of `a%01b` and exited with 0,
  and the object stayed. With such a character in the source's prefix, `s5cmd sync --delete` still deleted every copy.
- **Cause:** That fix percent-encoded characters in listings for version 1 of the Go SDK, which does not decode them.
- **Fix:** It is undone. Every client gets the exact key, and `s5cmd rm` exits with 1.
- **Test:** `tests/s3/test_operator_tools.py::test_s5cmd_rm_reports_a_key_with_a_control_character`.
- **Cost:** tools-2 is open again.
