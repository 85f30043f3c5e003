# A monitor's orderly reboot counts as a power loss

- **Id:** admin-10 (b). Open: G6 and G7 cannot both hold in full.
- **Found by:** A tester (a model), on the programs of 0.3.0.
- **How it shows:** One of three monitors is down, and another stops in order and reboots. No leader is elected.
- **Test:** `test_monitor_votes_after_an_orderly_reboot_while_another_is_down`, an expected failure.

## No stop record can remove every such wait

Take the monitors M, P and Q. G7 asks that M, after an orderly stop, forms a quorum with whichever monitor it reaches.
M stops in order, leaving any records with P and Q. Call its disk at that moment D.

| Step | History A | History B |
| --- | --- | --- |
| 1 | P is cut off. M stays off. | P is cut off. M starts. By G7, M and Q commit an entry X. |
| 2 | | M's host loses power, and its disk is restored to D. |
| 3 | Q is down. M boots with D, and reaches P. | The same. |

At step 3, M and P have the same disks, memory and messages in both histories, so they act alike. In A, G7 requires
them to elect a leader. In B that loses X, with a single old disk, which G6 forbids. B is plausible, because disk
images are usually taken after an orderly stop.

A node's stop record is safe because every start of a node passes a majority of the monitors, which consumes the record.
In step 1 of B, the majority that M passes is M and Q, and M is the one that forgets.

## A partial fix only moves the wait

M could name one holder of its record, P, and give up its marker's trust. That would pass the tester's case, in which Q
is down before the stop. By the argument above, M must then refuse a quorum with Q alone, even after a restart without
a reboot. That quorum forms today, for example when three monitors stop in turn and the first two start again. The
record would also have to be durable at P, and bound to one boot. It was not built.
