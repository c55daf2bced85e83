# After a restore, an ended raise and the commitment wait for each other (ops12-11)

- **Found by** a model tester. The backup held a raise of the whole fleet, and the commitment had risen after its end.
  `commitment set` was refused for capacity, and a standby call delivered nothing.
- **Cause.** No ended raise is released before the commitment is set, and the check of the commitment counted that raise.
- **Fix.** That one change counts the capacity that it releases.
- **Not built.** Releasing the raise as soon as its site reports a lower reserve. A restarted site reports nothing.
- **Cost.** The commitment is pending until the raise is released.
- **Test.** `TestEndedRaiseDoesNotBlockTheCommitmentAfterARecovery`. The tester's script passes on real processes.
