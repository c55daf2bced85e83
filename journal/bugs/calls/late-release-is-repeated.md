# A call's late release is made twice

- **Found by** an independent tester (a model). The voters were separated for 3 s while the release for a call of 15 kWh was in
  flight. The call released 27 kWh, and took the excess from the contingency although no energy was lost.
- **Cause.** The sites [keep their floors](../../lowering-in-flight.md), so they show no free energy. `getReplacement` took the
  release as lost, and `planRelease` used the new evidence for a second one.
- **Fix.** `getReplacement` subtracts the energy that reachable sites hold above their saved floors while they keep higher ones.
  The leader then saves only the evidence. Refusing every release beside a kept floor would let one site block a call.
- **Test.** `TestCallDoesNotRepeatAReleaseThatSitesKeep` and `tests/cases/late-release-is-repeated`.
- **Cost.** One more pass over the sites for each replacement that a call computes.
