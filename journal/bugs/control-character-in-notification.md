# A control character made a notification configuration unparsable

- **Found by:** A model tester of release 0.5.0.
- **How it showed:** With U+0001 in an `Id` or a prefix, the put succeeded, and no XML 1.0 parser could read the configuration back.
- **Cause:** The parser accepts such a character reference, and the response repeated it.
- **Fix:** The put refuses these characters, as that of lifecycle rules does. A stored configuration keeps them until it is replaced.
- **Test:** `test_notification_configuration_refuses_control_characters`.
