# Open: the log archive fills a disk, and is never removed

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** With one node down, about 8,000 puts with 7,000 bytes of metadata filled disks of 512 MiB. Puts were still refused after
  the node had returned, every object was deleted, and the nodes had restarted.
- **Cause:** The archive has a bound in entries, but none in bytes. `LogArchive` removes no dead row while the store has no available bytes,
  and the index's reserve keeps those at 0.
- **Possible fix, not tried:** Remove rows unless the file system is full, and end the archive well before puts are refused.
- **Expected failure:** `ResourceBounds.KnownIssueStoreThatRefusesPutsRemovesItsDeadArchive` shows the cause. The simulated index has no
  size, so the test sets one.
