# The reserves were empty on a file system without fallocate()

- **Found by** a model that compared public bug reports of other stores with release 0.4.0.
- **Symptom.** Another program filled three ext4 file systems without extents. After 99 deletes no space was free, and no put
  succeeded within 60 s. The journal files had 0 bytes.
- **Cause.** Segments fell back to writing zeros, but the index's journal and the ballast ignored `EOPNOTSUPP`. Without a
  journal no checkpoint is possible on a full disk, and without a checkpoint no segment is freed.
- **Fix.** Both use `posix_fallocate()`, which then writes to each block. It reads a block first, so the files are opened for
  reading too. A ballast that fails for another reason than space logs a warning.
- **Not changed.** Segments keep their own fallback, because glibc's writes single bytes, which `O_DIRECT` refuses.
- **Test.** `test_reserves_are_allocated_without_fallocate`.
