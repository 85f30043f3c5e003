# Two leads that showed no loss and no wrong answer

A model tester listed both by reading. Nothing was changed.

**A waiting single monitor serves its old map** if its configuration lists several monitors. This was tried on real processes, with and without a power loss. Monitor 0 started alone, on an image from
before two other monitors were added, one bucket was deleted and another created. A get in an unchanged bucket returned the newest object. Nine other commands, such as
reads and listings of those two buckets, exited with 5 and named the missing monitors. Gateways, and the image of another installation, were not tried.

**The reclaimer may never finish while a primary flaps.** By reading, that is so: a new primary waits one upload lease before it deletes chunks, and starts that wait again.
The reclaim records stay, so the chunks are deleted once one primary lasts. Until then they take space. It was not run.
