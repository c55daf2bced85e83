# A month of over 250,000 lines could not close

ID: a-m-35

- **Found:** The documents admitted it.
- **Cause:** The month record held all lines, and one request had to build it within 10 s.
- **Fix:** A large month is read in parts and stored in pages of 20,000 lines. The work continues after a timeout, and a
  repeated request gets its result.
- **Tests:** `TestMonthWithMoreLinesThanOneReportCloses`.
- **Cost:** Version 2 of the month record, only for such months.
