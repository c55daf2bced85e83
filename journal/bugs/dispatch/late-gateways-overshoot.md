# Steps that several late gateways had sent were given to other sites too

- **Found:** By the runs of [250,000 real sites](../../slow-hosts-runs.md#against-aedc7887), whose largest overshoot rose from 1.1 to 2.3 GW to 2.4 to 6.8 GW, after a leader's crash or late in a cut.
- **Cause:** The leader [withdrew](../../slow-gateways.md) the unconfirmed steps of all silent gateways, as long as those held at most 30% of the sites. A load can make many gateways late after they have sent a step.
  As they resume in turn, the last ones fall under that bound, just before they resume too. In virtual time, 8 late gateways of 10 gave an overshoot of 30% of the step.
- **Fix:** A gateway that fell silent within 150 ms of another node keeps its steps. The overshoot is then at most the part of the first one.
- **Test:** `TestGatewaysThatAreLateAfterAStepOvershootByThePartOfAtMostOne`.
- **Cost:** An order waits for two hosts whose stalls start within 150 ms of each other, as it did in aedc7887.

**That this caused the overshoot of the large runs is inferred.** Their histories and the leader's metrics were not kept. The two largest values, 6.6 and 6.8 GW, are 30% of a step of 22 GW, and the orders spanned 40 GW.
Two runs of 80,000 and 140,000 synthetic sites with crashes and a cut withdrew no step. The first overshot by 35 MW, and the second was starved and invalid. The fix has not run at 250,000 sites.

**Wrong guess.** The standby's first plan does not repeat a step that is in flight, because a responsive site is counted at its saved setpoints. With 280 sites behind 8 gateways and the rules of a large fleet,
24 crashes from 0 to 230 ms after an order overshot by at most 0.03% of the rating, and those of aedc7887 by 0.05%. `TestStandbyDoesNotRepeatAStepThatIsInFlight` keeps that.
