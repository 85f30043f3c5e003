# The gateway's overload test tries four loads (not changed)

- **Id:** The rest of K52, from a model's review of the history.
- **Symptom:** `tests/s3/test_overload.py` passes if any of 2, 4, 8 or 16 times the measured capacity is refused.
- **Why it stays:** A model judged these stricter forms from the code, and ran none of them.

| Form | Problem |
| --- | --- |
| Only twice the measured capacity | The capacity is the thread's share of the CPU, which other work changes between the two runs. |
| One fixed, very high rate | All connections are busy within 500 ms, which the gateway rightly takes for a closed loop. |
| A run without refusals must serve half of its rate | It fails when the generator or the nodes are the bottleneck. |

`AdmissionQueueTest.OverloadKeepsTheGoodputAndTheLatency` checks 1.1, 2 and 8 times the capacity in simulated time.
