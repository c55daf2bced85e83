# A gateway that was cut from the leader kept its sites

ID: core-1

- **Found by** a model tester, who cut that one link. All of the gateway's sites fell back, while its `/readyz` stayed
  200.
- **Cause.** Statuses go directly to the leader, but a gateway served while any voter fed it.
- **Fix.** A gateway stops serving after 1.5 s without a placement report from the leader, or 3 s if the leader was
  busy. The leader reports only to gateways that it hears, so this covers both directions. The reports take no lock of
  the control plane, so a slow plan does not look like a cut.
- **Test.** `TestGatewayServesOnlyWhileItReachesTheLeader`, `TestGatewayNoticesCutFromOneVoterInEitherDirection`. In the
  reproduction, no site falls back.
- **Cost.** The gateway's sites move, and its API answers `no_quorum` until the link or the leader changes.
- **Second step.** The simulation's gateway did not have this rule, so its seeds still showed the bug (`hour` seed 3 at
  36435d9c). Both now call `View.GetServingStatus`. `TestSitesLeaveAGatewayThatIsCutFromTheLeader` fails without that.
