# The cluster tests hung while choosing ports

**Found by** a full run of `make test`, in which one worker spun for 20 minutes.

**Cause.** `find_free_ports` locks random ports until its process exits. The workers' locks left no 201 consecutive ports, and the search had no timeout.

**Fix.** Large counts use a separate range, and the search fails after `TIMEOUT_S`.

**Test.** None of its own. `test_gateway_serves_https_and_is_not_ready_without_monitors` asks for 201 ports.
