# An old data directory erased the last copies at the end of a body file

Fixed. A body file that was longer than the index knew was swept as soon as no group on the node was rolled back. That flag clears when the index has
caught up, although every member may still lack the bodies, and it ignores fragment tables. So a node that started once with an old `data_dir` erased
the newer bodies or fragments, which the return of its current `data_dir` would have served.

Such a file now waits for the monitors' release, like an orphan (S32). That also removed the store's own notion of having booted.
