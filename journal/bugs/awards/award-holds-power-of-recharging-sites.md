# An award held the power of sites that had to recharge

- **Found:** By the `mixed` seeds 16, 182, 282, 328 and 604. Not run on real processes.
- **How it showed:** An overdue raise made five of seven sites charge with 85 MW. A first award of 78 MW down was accepted, and missed its signal for 23 s.
- **Cause:** The plan subtracted the held power from each battery's limits, and so expected a recharge at only the rest. A site recharges at its full power.
  And a first award has no target until its bases are stated, so the [earlier fix](award-accepted-during-forced-recharge.md) saw no shortfall.
- **Fix:** A cohort that must recharge for over 5 s holds no power in that slot, so the base has the whole recharge. Admission also solves the position with the bases
  that it would state, because a constant base has only the mean of a recharge that ends within it.
- **Wrong first version:** That second check also refused awards after the recharge. The plan's floor is a guard band above the level at which a site stops.
- **Test:** `TestFirstAwardIsRefusedWhileItsSitesMustRecharge`, `TestAwardIsRefusedIfARechargeExceedsItsBase` and `TestAwardThatOtherSitesCanHoldFollowsItsSignalBesideARecharge`.
- **Cost:** Two more solutions for each probe of an award's admission, while a site of its scope is below a floor or a raise. `mixed` 550 looks alike, still fails, and is not traced.
