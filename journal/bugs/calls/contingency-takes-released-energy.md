# A standby call released far more than its energy

ID: console-20

- **Found:** A model tester called 6 MWh while the contingency was unmet, and saw 10 to 17 MWh released. A rerun showed
  9.7 MWh.
- **Cause:** For up to 0.5 s after the release, the allocator used the reservation from before it, in which the call
  claims no free charge. It granted the released energy to the contingency, and the call had to release it again. In a
  split, that second release would have been refused.
- **Fix:** A reservation records what the calls had released. The allocator treats an older one as unknown, and so
  restores no contingency until the next.
- **Failed attempts:** Counting releases in the leader changed nothing, because the allocator runs on a copy that has
  only the reservation.
- **Tests:** `TestContingencyTakesNoEnergyThatACallHasJustReleased`. The same steps on real processes now release 6.000
  MWh.
- **Cost:** None.
