# The ledger counted shares that a deferred floor did not protect

ID: seed-102089

- **Found by** the deterministic simulation: `minute` seeds 102089, 102623 and 103768 broke E1 at 14a7bd13, three of
  about 4,000. No release had the bug, which came with [the deferral of pending floors](../calls/pending-reserve-blocks-call.md).
- **Cause.** A pending change to `stacked` became active during a call, while deferred envelopes still said
  `overlapping`. The ledger also bounded the held energy and the active base by the saved floors, and not by the envelope's.
- **Fix.** The change waits for the end of such a deferral, and both bounds use the envelope's floors.
- **Tests.** `TestStackedAccountingWaitsForTheEndOfADeferral`, `TestDeferredClientReserveStaysPending`.
- **Second step.** The first fix lowered the active base when a maker's minimum fell under a deferral (seed 113015 at
  6cdd47c1). The deferred reserve now rises to it. `TestDeferralKeepsTheReserveThatAMakerMinimumHasCovered`.
- **Cost.** None beyond that wait.
