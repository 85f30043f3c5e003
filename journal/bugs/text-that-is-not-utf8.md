# Text that is not UTF-8 made a command time out

- **Bug:** access-14. Found by a tester (a model) on 0.3.0.
- **Symptom:** `access-key create --description` in Latin-1 ended after 10 s with an unknown outcome.
- **Cause:** Protobuf serializes such a string, and the receiver cannot parse the message. By the same cause, one such
  byte in an event would have stopped every monitor at each replay; no input is known that produces one.
- **Fix:** The monitors' client refuses every command that cannot be parsed, and `--description` has its own message.
  The leader omits invalid bytes from events and replies.
- **Test:** `AccessKeyTest.CommandThatNoMonitorCouldReceiveFailsAtItsSender` and
  `DraftTest.ChangeWithTextThatIsNotUtf8CanBeReplayed`.
- **Cost:** None.
