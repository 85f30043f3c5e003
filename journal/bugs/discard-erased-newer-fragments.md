# Discarding an older kept copy erased the fragments of a newer one

**Trigger.** A loss is accepted while two copies of a coded group are absent. The older one returns, and is saved and discarded. The newer one returns later.
With the code 3+2, an audit could then save 33 of its lost writes from no node.

**Cause.** `discard-copies` raises a loss only to the discarded copy's version, so a newer copy stays protected. But it released each holder's fragments up to that holder's highest mark.

**Fix.** A range whose base is later than every discarded copy of its group stays. A discard that finds no copy of the group still erases it, because otherwise fragments
whose copies are gone would stay for good. Releasing only the lower marks of such a range was not built: the holder's report would not change, so the monitors could not tell that it had finished.

`test_discard_of_an_older_copy_keeps_the_fragments_of_a_newer_one` failed before the fix.
