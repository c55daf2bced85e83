# A call's late release is made twice

- **Found by** an independent tester (a model). The voters were separated for 3 s while the release for a call of 15 kWh was in
  flight. The call released 27 kWh, and took the excess from the contingency although no energy was lost.
- **Cause.** The sites [keep their floors](../../lowering-in-flight.md), and `predictRestLevel` returns the kept level. So
  `getReplacement` takes the release as lost, and `planRelease` uses the new evidence for a second one.
- **Status.** Open. `tests/cases/late-release-is-repeated` shows it. aedc7887 keeps no floors, and passes.
