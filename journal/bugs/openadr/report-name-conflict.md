# Only the first report reached a server that requires unique names

ID: inputs-9

A model tester of the OpenADR client found that such a server answered 409 from the second event on.

**Cause.** All reports had one name.

**Fix.** The name ends in a digest of the event, the client and the first interval. Reports of the old name are still
recognized.

**Test.** `TestReportWaitsForTheMeters` requires distinct names for two events. It failed without the fix.

**Cost.** A utility that selects by the exact name must select by its prefix.
