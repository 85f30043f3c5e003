# Open: callers that start gradually can be refused (K42)

- **Found by:** a model, in the audit of 0.3.0.
- **How it showed:** 4,096 threads that started at 4,000 a second had 1,131 of 16,384 calls refused.
- **Cause:** The client refuses calls once its queue has kept growing for about 200 ms.
- **Fix:** None is possible while the client also refuses an overload promptly. Until its last thread has started, such
  a program makes exactly the calls of an open loop above the cluster's capacity, so any rule treats both alike. Only
  the program knows its limit: it says so with `client_shed_load = false`.
- **Attempt:** Refusing only above 4,096 calls in progress. At three times the capacity (`Overload`, lease reads), nothing was refused
  then. The p99 was 3.7 s with 12 clients and 7.2 s with 150, against a limit of 300 ms. With 150 clients it was still 5.3 s
  a second after the overload, at 4.96 requests for each call. It was undone.
- **Test:** `FlowControl.CallersThatStartGraduallyAreNotRefused` is an expected failure.
- **Cost:** None.
