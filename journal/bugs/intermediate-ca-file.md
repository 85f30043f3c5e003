# A `--ca-file` with only an intermediate certificate was refused

A model tester of 0.5.0 suspected it. `destination add` accepted the file, and no event arrived.

OpenSSL ends a chain only at a self-signed certificate by default. A gateway now sets `X509_V_FLAG_PARTIAL_CHAIN` for a destination with its own certificates. Another intermediate of the same root is still refused.

Test: `test_ca_file_may_have_only_an_intermediate_certificate`.
