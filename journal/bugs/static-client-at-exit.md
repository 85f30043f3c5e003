# A static `Client` crashed the process at exit (client-5)

- **Found by:** a tester (a model), on the programs of 0.3.0.
- **How it showed:** A program that returned from `main()` during puts of a global client got SIGSEGV, and no callback
  ran.
- **Cause:** OpenSSL's exit handler ran before the client's destructor, whose calls then connected.
- **Fix:** The library disables that handler when it is loaded. It also creates spdlog's static registry then, which had
  the same order of destruction.
- **Test:** `test_static_client_finishes_its_calls_at_exit` in tests/cluster/test_library.py.
- **Cost:** OpenSSL does not free its state at the exit of a program that links the library.
