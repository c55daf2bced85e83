# A region's sale was settled with the energy of the fleet's signal

- **Found by** `market` seed 9616 at 5f075854, which still failed at 9a195b37. A sale of 17,440 Wh was settled at 18,464 Wh.
- **How it showed.** Under a fleet order, a raise kept the other region charging, so the selling region also carried the fleet's
  signal of 360 kW.
- **Cause.** `yieldToFleet` took its direction from the power that is due outside the regions' trades. That was negative although
  the signal was positive, so `ComputeOwnParts` moved nothing.
- **Fix.** The direction is the signal's. The seed passes with only this change, which alters none of its events.
- **Test.** `TestRegionsSaleGetsNoEnergyOfTheFleetsSignalWhileOtherRegionsRunAgainstIt`. It was not run on real processes.
- **Unchanged.** The split beside a standby call, and `ComputeOwnPowers`, with which stored entries replay. So the delivered power
  that a region's order shows can still include that signal, although its settlement does not.
