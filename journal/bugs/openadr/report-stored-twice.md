# A report was stored twice, and was not metered

ID: connect-19

A model tester of the OpenADR client found that a server that needs 12 s got a report twice. The journal already listed
the same after a failover, and that reports gave the sites' stated power (a-m 34, n-z 29).

**Cause.** After a request without an answer, the next poll looked and sent at once.

**Fix.** A majority saves each attempt before it is sent, and no leader repeats it for two minutes unless the server has
answered. Reports wait for the call's metering. Exactly once is impossible without the server's help, because a request
can be delayed for any time.

**Considered and dropped.** Deleting duplicates afterward. The utility would see them meanwhile, and a client need not
be allowed to delete.

**Test.** `TestReportWithoutAnAnswerIsNotRepeatedWhileItMayBeStored` and `TestReportWaitsForTheMeters`. It failed
without the fix.

**Cost.** A report comes seconds later, up to an hour while a site is away, and two minutes later if the leader fails
just before sending. `TestRestartAfterEveryChangeRepeatsNothing` now waits for that.
