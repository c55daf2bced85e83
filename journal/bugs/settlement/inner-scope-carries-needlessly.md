# An inner scope carried an outer trade that other sites could deliver

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** Under a fleet sale, a region that was ordered to charge stayed at 0 W and was shown as delivering. After
  a peak of a regional signal, a group stayed at 220 kW under an order of 20 kW.
- **Cause:** Inner scopes were used before the other sites left their plans, and first of all if they were nearly empty.
  The energy plan divided an outer trade among all batteries alike. A new signal value did not divide a carrying scope
  anew.
- **Fix:** The other sites use their sustained ranges first. A scope's batteries prepare for all of their own sale. A
  changed target divides each carrying scope anew.
- **Tests:** `TestRegionKeepsItsOrderWhileOtherSitesCanDepartFromTheirPlans`,
  `TestRegionChargesForItsSaleAlthoughTheFleetBuysAtThatTime`, `TestRegionReturnsToItsOrderAfterAPeakOfTheFleetsSignal`.
- **Cost:** The other sites depart further from their plans. If they regain power under a constant target, the inner
  scope returns only with the division of each minute.
  A reservation with an opposed sale takes up to two more solutions.
- **Second cause:** Under a purchase, a region cancelled its sale so that other sites kept their demand limits. Those now yield
  first, which can raise clients' peaks. See `TestRegionKeepsItsSaleWhileOtherSitesCanExceedTheirDemandLimits` and
  `TestPeakSafePurchaseCancelsNoRegionalSale`.
