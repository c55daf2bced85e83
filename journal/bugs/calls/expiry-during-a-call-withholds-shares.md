# An expiry during a call keeps the shares of returned sites from it (fixes15-3, open)

- **Found by** a model tester, with `standby_call_in_split` and no contingency. Two regions were cut off at a call's start.
  One expired, and the other returned. The call got 24 of 32 kWh, while 9.5 kWh showed as callable.
- **Cause, by reading.** `getLedgerHeadroom` allows only the deficit that the first release found, so a later expiry is
  subtracted from what the call may still release.
- **Failed attempt.** Keeping the call's unspent commitment out of that subtraction changed nothing in the test, which has no
  deficit at the first release, and so no unspent part. The ledger's own rule (E3) would have to allow the later deficit.
- **Test.** `TestKnownIssueExpiryDuringACallWithholdsTheSharesOfReturnedSites` is expected to fail.
