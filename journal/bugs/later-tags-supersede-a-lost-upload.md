# Tags on an earlier object hid a lost upload

- **Found by:** A model tester, by reading. A test on real processes reproduced it.
- **How it showed:** An accepted loss dropped an upload. The application then tagged the key's earlier object, or a noncurrent version. `read-copy` called the upload `superseded`, for which the manual says to do nothing.
- **Cause:** Any later change of a row counted as a later write of the key.
- **Fix:** Only a later object, marker or promotion supersedes it. If the current object has later tags, the condition is `retagged`: either choice drops an acknowledged write, so the operator decides.
- **Test:** `test_later_tags_of_an_earlier_object_supersede_no_lost_upload`.
