# `accept-loss` continues from rows whose fragments were erased (open)

Found by a model tester of release 0.5.0, on real processes. The manual has it as a limit.

**How it shows.** Coded bodies are converted back. Two members then lose their disks, and the third starts on an image from before the conversion. After `accept-loss`, 10 of 10 objects get 503. The health warns, and `check-chunks` lists them.

**Why no fix exists.** A row becomes replicated only once all three members hold its body (E8), and holders erase a fragment only after all three agree that no row names it (E4).
From then on the body is on exactly three disks, which is what `erasure_code=replicas` asks for. The trigger loses the current content of all three: an image from before the conversion has only the coded row.
No remaining disk has any byte of the body, so nothing at the time of the loss can restore it.

| Option | Why not |
| --- | --- |
| Keep the fragments for a time after the conversion | An image can be older than any such time, so the same steps fail later. Until then the data takes 4.5 times its size, and no holder can be drained, which is a reason to convert back. |
| Keep them until no old image can return | The cluster does not know which images exist. For a deleted body, it would also break `store_erase_time_ms`. |
| Drop such rows at `accept-loss` | The reads would then answer 404 for objects that nobody deleted, and the disk of a member might still return with their bodies. |

None was built. The reads fail and never give a wrong answer, as for any object whose three disks are lost.

**Test.** `KeptFragments.KnownIssueOldCopyServesBodiesThatWereConvertedBack`, an expected failure.
