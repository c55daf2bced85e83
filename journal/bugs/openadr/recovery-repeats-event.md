# A recovery ran a completed event again

ID: ops2-6

A model tester of the operator's tools found that an event that starts on receipt, and that ran after the backup, ran
again after the restore.

**Cause.** The time of receipt is saved only in the replicated state, which the restore set back.

**Fix.** In a recovered cluster, the client looks for its own report of such a new event on the server, and takes the
time of receipt from it. Without a report nothing can tell an event that ran from one that arrived while the cluster was
down. It then runs, because the utility's energy comes first. That remains a known issue.

**Tried for the rest.** Dating such an event by its `modificationDateTime` passed the known issue's test, and dropped an
event that had arrived during the outage. `TestRecoveryRunsAnEventThatArrivedDuringTheOutage` shows that case, with the same
server and the same recovered state, so no rule of the client is right in both.

**Test.** `TestRecoveryRepeatsNoReportedEvent` failed without the fix. `TestKnownIssueRecoveryRepeatsAnUnreportedEvent`
shows the rest.

**Cost.** In a recovered cluster, such an event starts one request later, at most 2 s.
