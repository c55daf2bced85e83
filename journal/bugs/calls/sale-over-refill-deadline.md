# A schedule was accepted over a refill's deadline (trading-8)

**Found.** A model tester sold a zero for the time in which a call had to be refilled. The fleet imported 600 kW, and no
alarm named the schedule.

**Cause.** The position had no deadlines, and the model made a refill charge only before a discharge.

**Fix.** The claims of calls and of the commitment carry the time from which the refill overrides trades. From then on
the model makes every site below its floor charge, for admission, capability and risks alike.

**Test.** `TestSaleIsRefusedWhileARefillWouldOverrideIt`, `TestSaleIsAtRiskFromTheRefillOfALaterCall`.

**Cost.** The model charges at full power at once, where the fleet takes a minute to ramp, so it refuses slightly more.
A sold zero is named by the forecast only, not by the comparison with the reported power.
