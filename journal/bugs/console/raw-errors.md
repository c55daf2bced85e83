# Errors were raw, and hiding a short secret disclosed it

ID: console-28

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** "Loading…" beside an error, the text of failed connections, and `https://(secret)27.0.0.(secret)` for the
  secret `1`.
- **Cause:** Those of [the tables](order-without-settlement.md) and [the
  outage](unclear-refusals.md). The secret was replaced wherever it occurred.
- **Fix:** The server's address is exempt from the replacement, and a failed connection is named as such.
- **Test:** `TestFailureNamesTheAddressAndHidesAShortSecret`, `TestFailedReadShowsItsCauseAndDoesNotKeepLoading`,
  `TestOutageIsNamedWithoutTheTextOfAFailedConnection`.
- **Cost:** None.
