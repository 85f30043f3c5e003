# `s5cmd mv` of a key with a space copied another object

- **Id:** s3-1
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** With `a b.jpg` and `a+b.jpg`, moving the first stored the second's bytes and deleted the first.
- **Cause:** s5cmd writes a space in `x-amz-copy-source` as `+`, and the gateway kept the `+`.
- **Fix:** The header is decoded like a query value. All tested clients send `%2B` for a plus.
- **Test:** `tests/s3/test_moves.py::test_move_of_similar_keys`, with every client that the manual names.
- **Cost:** A program that sends a key's `+` unencoded must now encode it.
