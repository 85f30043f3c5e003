# A key that ends with `/` destroyed other objects' copies at SeaweedFS

A model tester of release 0.5.0 deleted the absent key `a/`, and SeaweedFS 4.18 deleted `a`. An upload of `a/` with a body replaced `a/a`. Direct requests then showed that deleting an absent `a` removes `a/` too.

A delete at another store is now sent only if the store has exactly that key, and is followed by the same lookup. That needs no probe, so it also protects the replications of 0.5.0.
It costs two GETs for each delete. A HEAD would not do: its 404 has no error code, and a versioned SeaweedFS answers it with 200 for a directory.

A body under such a key is sent only after a probe has shown that the store holds it. The stored bit says that it does, so a state of 0.5.0 is safe until its next sync.
Two more probes find the names that SeaweedFS hides, `.uploads` and `NAME.versions`.

Tests: `replica_deletes_absent_key` and `replica_uploads_directory_body`, with a simulated store that behaves in the same way.
