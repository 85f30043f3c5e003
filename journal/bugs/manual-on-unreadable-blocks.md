# The manual was wrong about unreadable blocks

Found by a tester (a model), before release 0.4.0.

- **How it showed:** Skipping one block of the last copy lost 176 of 200 objects, where the manual named only the writes in
  that block. `read-copy` rejected a copy made as the manual said.
- **Cause:** A group's log ends at its first lost entry. `dd conv=sync` pads every file, so RocksDB rejected `CURRENT`.
- **Fix:** The manual states the loss, and uses `dd` only for the unreadable file, followed by `truncate`. The code is
  unchanged, because a log cannot have a gap.
