# A refuted import counts as a call's energy

It also shows at aedc7887.

- **Found by** a second reader (a model), in a script for `minute` seed 163. Not run on real processes.
- **How it showed.** Two of three sites are cut off while they charge at 1 MW, so the fleet imports at a call's start. A call of 400 kW for a minute
  then got 92 to 96% of its energy, and one of 100 kW as little as 78%. The center counted at least 100%.
- **Cause.** When the sites return, the samples show the import for about a second longer. `takeCorrection` gave the call all that the registers
  had above the samples, up to its shortfall so far. The part below 0 W never reached it.
- **Fix.** `callImport` gives each rise of that excess to the sampled import first, until the registers have confirmed the import. The checkpoint holds it for a new leader.
- **Failed attempt.** That alone fails `TestCallStopsCatchingUpForChargingThatTheMetersRefute`, because one correction both credited energy and ended a catch-up.
  The entry now has a second value for the latter. The call in that test had been credited with 30 MWs, of which it got 19.
- **Result.** In 75 simulated runs with three powers, cuts and freezes of 6 to 30 s, a second call and a change of the leader, the least energy rose from 77.7% to 99.3%.
- **Cost.** A call can get up to a second of its power more, because the registers do not show when a sample was too low. Two fields of an entry, from cluster version 7.
- **Test.** `TestCallGetsNoCreditForARefutedImport`.
