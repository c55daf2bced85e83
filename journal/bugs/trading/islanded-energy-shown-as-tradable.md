# The energy of sites in a blackout is shown as tradable (core12-10)

- **Found by** a model tester. A region's `tradable_wh` rose in its blackout, while an order for it could get nothing.
- **Cause.** The status left out only sites with an invalid charge or out of service.
- **Fix.** It also leaves out islanded and faulted sites, as admission does.
- **Cost.** None.
- **Test.** `TestEnergyOfAnIslandedOrFaultedSiteIsNotTradable`. The tester's script passes on real processes.
