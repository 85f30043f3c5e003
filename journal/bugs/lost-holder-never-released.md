# Open: converting back never releases a lost holder

- **Found by:** A model tester of release 0.5.0.
- **How it shows:** One of exactly K+M nodes was lost, and all bodies were converted back. `node remove` and every `node drain` were still
  refused.
- **Cause:** `are_holders_complete` needs an answer from every holder, even without coded rows. So no round completes, and the sets keep
  their holders.
- **Possible fix, not tried:** Let a scan without coded or pending rows complete the round.
- **Expected failure:** `PlacementChange.KnownIssueConvertingBackReleasesALostHolder`.
