# A coarse or sagging state of charge shortens the last energy of a discharge (open)

- **Found by** an independent tester (a model), on real processes without a fault, after [the fixes of the rest level](rest-level-on-a-coarse-or-noisy-charge.md). 8c6a65f9 delivers 0 Wh in these cases.
- **How it showed.** With steps of 1%, a call of 8 kWh got 0.3 kWh, and a sale of all free energy 2 to 4%. With a sag of 0.8% at rated power, they got 44 and 42%.
- **Cause.** The center counts the reading less the rest level. The first Wh can lower that reading by a step, or by the sag, and the site then stops.
  The loss is at most that much at each site, so it matters for short calls and for sales of all free energy.
- **Not built.** The center could subtract the varying error from each site's free energy, and release that much more for a call. A site could follow its meter between steps.
- **Tests.** `TestKnownIssueSaggingChargeEndsADischargeEarly`; the cases `call-short-with-inexact-soc` and `sale-short-with-inexact-soc`, with `MODE=coarse` for steps.
