# A node that was declared lost during its boot stayed down

- **Found by:** Seed 6748, in a run of 12,000.
- **How it showed:** The node ran, but was never marked up.
- **Cause:** It was cut off before its boot reply arrived, and declared lost. The monitors answered its repeated request from the current map, with the incarnation
  that stands for no disk. The node took that one, so it saw no reason to exit, and only a new boot brings a lost node back.
- **Fix:** A repeated request of a lost node starts a new boot. It needs a new token, so a late copy of a dead process's request does nothing.
- **Test:** `LostNodeReports.ProcessThatLacksItsBootReplyBootsAgain`.
