# One key with a control character made `s5cmd sync --delete` empty its destination

- **Id:** tools-2
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** With `x\x01.jpg` in the source, s5cmd deleted every object of the destination, and exited with 0.
- **Cause:** Without `encoding-type=url`, the listing had `&#1;`, which Go's XML parser rejects. s5cmd takes a failed
  listing for an empty source.
- **Fix:** None. Two were tried:
  - Percent-encoding those characters for s5cmd's SDK. It was undone, because the listing then named
    [keys that do not exist](listing-of-absent-keys-for-s5cmd.md).
  - Refusing the listing with `AccessDenied`, on which s5cmd's source means to stop. It kept the destination in 150 of
    150 runs if the first page failed, and in 0 of 10 if the thirteenth did. In s5cmd's command/sync.go and
    command/run.go, an error at most cancels a context. The plan is still made, and a reader that already waits for its
    first line, the `rm`, runs it.
- **Status:** The bug is the client's, so the manual's notes on clients name it. It has an [expected failure](limits-without-a-fix.md).

## The same in an outage

s5cmd also deletes its destination if a listing gets 503 until its last retry, with `--exit-on-error` too. The gateway
cannot prevent that: it must not answer a listing while a group is unreadable, and s5cmd goes on after a late error of
any code.
