# A call ran on for a net import at its start

- **Found by** `market` seed 24724 at 64e66bf1.
- **Cause.** A large recharge ended a little later than the samples showed. Samples count a net import as zero, but the
  registers' correction took all of that difference from the call.
- **Fix.** Corrections take no more than the samples have given the calls. The rest is ignored while the registers show it.
- **Failed attempt.** I let each gain of the registers undo the ignored amount first. Their noise then added up to 3 s.
- **Test.** `TestCallDoesNotRunOnForARechargeAtItsStart`. Not run on real processes.
- **Cost.** A real loss can stay uncorrected if it coincides with the end of a register's error that exceeded all of the
  call's energy so far. A leader that continues another's checkpoint ignores nothing.
