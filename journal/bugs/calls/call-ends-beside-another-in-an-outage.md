# A call ran on after another had ended in an outage

- **Found by** `market` seed 30360 at 1a182a5c. The longer call ran on for 5 s although it had its energy.
- **Cause.** The new leader's first sample stands for the whole outage. It had only the longer call's power, but the state
  still listed both calls, and divided that power between them.
- **Fix.** The command that closes the ended call carries no sample, so the next one stands for the outage. This needs a
  running call that had its power before, and changes no replay.
- **Test.** `TestCallKeepsItsEnergyIfAnotherEndsInAnOutage`. On real processes the call ran on for 5.2 s before, and the
  fleet was never off target for over 1.1 s after.
- **Cost.** The ended call's estimate leaves out its part of the outage, as that of a single call does.
- **Left.** A command that also saves a request keeps its sample, because an order that it closes records that power.
