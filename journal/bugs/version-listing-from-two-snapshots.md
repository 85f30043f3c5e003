# A version listing showed a key in a state that it never had

**Found by** a model tester of release 0.5.0.

**Trigger.** A key has more versions than the client first asks of its node, and changes during the listing. A key that always had 400 or 401 versions was listed with 399.

**Cause.** The client filled its page from several pages of a node, each from another snapshot, and such a page can end inside a key.

**Fix.** The client leaves the last key of a truncated page to the next one, and repeats a page that has only one key with the full limit. If a key's versions exceed
`store_page_bytes`, the client's page ends with those that it has. That costs at most one more round for a key with many versions.
Ending the node's page between keys would have needed no repetition, but would not bound the page, and would not work with nodes of 0.5.0.

**Test.** `VersionListing` failed before the fix. The weakened rule is `list_key_from_two_pages`.
