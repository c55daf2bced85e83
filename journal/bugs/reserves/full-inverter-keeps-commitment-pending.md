# The center assumed that no guard band exceeds 0.1% of capacity

- **Found by** an independent tester (a model), on real processes with default settings. aedc7887 has it too.
- **How it showed.** A full SunSpec site was granted a share that it could never confirm, so the commitment stayed pending beside a site
  with room. A reserve of 99%, and every raise to 100%, stayed pending for good. Reading the code showed that shares near the limit were not
  fully callable, and that plans, offline parts and the tradable energy counted 2.3% of each battery that never flows.
- **Cause.** A SunSpec battery has a guard band of 1.1% and rests 2.3% above its floor. The status did not state that, so the center used
  the constants of a simulated battery wherever it had to predict a level.
- **Fix.** `Status.MeasurementError` states the error, and `round/rest_margin.go` derives each margin from it. For shares, trades and plans a
  battery counts as an exact one that is smaller by twice that error. A base needs only one guard band, so a raise is capped there, and a
  higher reserve is refused. The fleet's sum enters a request as one element, because every site may have such an error.
- **Rejected.** `RestLevel` less the floors also gives the margin, but not while floors are in flight, kept or released by an island, which is when
  the center needs a prediction.
- **Tests.** `inexact_inverters_test.go` in `dst`, and `tests/cases/full-inverter-keeps-commitment-pending` and `inverter-never-holds-accepted-floor`.
- **Cost.** The share capacity of a default SunSpec battery ends at 96.7% of its capacity, not 99%. A controller of aedc7887 states no error.
