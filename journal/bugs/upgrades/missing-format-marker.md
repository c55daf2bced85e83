# A voter without its store's format marker never started

ID: ops-7

- **Found by** a model tester.
- **Cause.** Pebble reports that as `ErrDBNotPristine`, which did not count as corruption.
- **Fix.** It does, for both stores.
- **Test.** `TestOpenReportsMissingFormatMarkerAsCorrupt`. The reproduction passes.
- **Cost.** None.
