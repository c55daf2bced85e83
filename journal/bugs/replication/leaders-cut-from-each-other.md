# One failed link between the two leaders stopped all reads of readings

ID: core-6

- **Found by** a model tester, with five voters.
- **Cause.** The control leader had lost the telemetry log, and kept leading.
- **Fix.** That of [members-7](unready-voter-leads.md).
- **Test.** `TestVoterThatCopiesTelemetryNeitherLeadsNorServesBackups` covers the resignation. The reproduction passes.
- **Cost.** Reads of readings wait for about 4 s after such a cut, by the timeouts.
