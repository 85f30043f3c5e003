# Open: one lost body stops a refill that needs the space of old files (K61)

- **Found by:** The model that designed S32.
- **How it shows:** A node has a new `data_dir` beside its full `body_dir`, and a body of any group is lost. The node takes the bodies that its old files hold (S33),
  but gets no space for newer ones.
- **Cause:** The monitors release old files only while every group has a complete member, because those files may hold the last copy.
- **Why it is open:** The node would have to prove that a file holds no body that any group lacks, also of groups that it is no member of. A wrong proof erases a last copy. Not tried.
- **Expected failure:** `EmptyDataDirectories.KnownIssueOneLostBodyStopsNoRefill`, with the pressure `kSpace`.
