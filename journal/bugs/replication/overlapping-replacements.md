# Overlapping replacements never finished

ID: members-6

- **Found by** a model tester, who replaced three voters as fast as the API allowed.
- **Cause.** Only the control log was checked for a change in progress, so all voters of the telemetry log could leave
  the control log, and with it lose sight of the target.
- **Fix.** That of [core-3](cancelled-replacement-diverges.md). This also settles a lead: gateways look for the
  telemetry leader among the control log's members, and a node that has left those now leads only until it has resigned.
- **Test.** `TestCommandsDuringReplacement`. In the reproduction, the second command is refused.
- **Cost.** See core-3.
