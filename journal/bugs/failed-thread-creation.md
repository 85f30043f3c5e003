# A failed thread creation aborted the process (core-8)

- **Found by** a tester, which is a model, on release 0.3.0.
- **Symptom.** All nodes aborted when they reached `RLIMIT_NPROC` during a burst of puts. The library runs the
  same code in applications.
- **Cause.** Worker and bulk threads start on demand, and nothing caught `std::system_error`.
- **Fix.** A pool continues with the threads that it has, and tries again with each task. With none, the
  event loop runs the task. A bulk connection without a thread stays on the loop. `Client::connect()` returns an
  error instead of throwing. Starting one thread with each pool would have added idle threads to every client.
- **Tests.** `ThreadLimit.*` in `tests/unit/client/thread_limit_test.cc`.
- **Cost.** At the limit, blocking work can delay the event loop.
