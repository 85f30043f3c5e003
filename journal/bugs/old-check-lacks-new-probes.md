# A replication of 0.5.0 still completed the keys that SeaweedFS hides

A model tester upgraded the source, and put `.uploads/b` and `a.versions/b`. Only a sync runs [the new probes](directory-key-destroys-copies.md), and nothing asked for one.

A check now stores a bit for those probes. Without it, such a key stays pending at another store, and its error asks for a sync. Its delete is still sent.

Test: `Replication.KeyThatTheLastCheckHasNotProbedWaitsForASync`.
