# No backup could be taken while the first voter copied the telemetry store

ID: members-11

- **Found by** a model tester. Each attempt ended with an unexpected EOF.
- **Cause.** The voter checked only the control log before it sent status 200.
- **Fix.** It refuses unless it is ready, so the client asks the next.
- **Test.** `TestVoterThatCopiesTelemetryNeitherLeadsNorServesBackups`. The reproduction passes.
- **Cost.** None.
