# A refuted import counts as a call's energy

**Open.** It also shows at aedc7887.

- **Found by** a second reader (a model), in a script for `minute` seed 163. Not run on real processes.
- **How it shows.** Two of three sites are cut off while they charge, so the fleet imports during a call's first 3 to 9 s. A call for 6,666 Wh in a minute
  then gets 6,167 to 6,396 Wh, and the center counts at least 6,712 Wh. One of two minutes lacks 230 to 490 Wh.
- **Cause.** When the sites return, the samples show the import for about a second longer. `takeCorrection` gives the call all that the registers
  have above the samples, up to its shortfall so far. The part below 0 W never reached it.
- **Failed attempt.** Crediting only the excess beyond the samples' import fixes the script, but fails `TestCallStopsCatchingUpForChargingThatTheMetersRefute`.
  One correction both credits energy and ends a catch-up, so a fix probably needs two values in the entry.
- **Test.** `TestKnownIssueCallGetsNoCreditForARefutedImport`.
