# Keys within the limits stopped all of S3

- **Bug:** access-4. Found by a tester (a model) on 0.3.0.
- **Symptom:** With 2,200 keys of 500 rights, no gateway became ready, and `access-key list` timed out.
- **Cause:** All keys went into one reply, which the transport dropped above 64 MiB with only a log line.
- **Fix:** Gateways and the command load the keys in pages. A command or reply that exceeds the transport's limit fails
  at its sender with its size. Each gateway thread holds all keys, and 10,000 of the largest would take gigabytes on
  every gateway, so the monitors also refuse a key that takes the total above 24 MiB.
- **Test:** `AccessKeyTest.KeysWorkUpToTheLimitOfTheirTotalSize` and `CommandThatNoMonitorCouldReceiveFailsAtItsSender`.
- **Cost:** The new limit. A cluster above it keeps its keys, and must revoke some before it creates one.
