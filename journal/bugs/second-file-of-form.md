# A form's second file was dropped with 204

- **Id:** leads-16
- **Found by:** A tester, which is a model, on the unchanged 0.3.0.
- **How it showed:** Only the first of two files was stored.
- **Cause:** The parser discarded everything after the first file.
- **Fix:** It reads the headers of the later parts, and a second file fails the request before the commit. Other fields
  after the file, such as a submit button, are still ignored.
- **Test:** `FormParserTest.RefusesASecondFileWhereverTheBodyIsCut`.
- **Cost:** None.
