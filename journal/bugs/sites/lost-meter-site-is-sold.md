# A sale was accepted on a site that had lost its meter

- **Found by** an independent tester (a model), on real processes. aedc7887 has it too.
- **How it showed.** A site with an export limit and `meter_lost` does not discharge. A sale of 400 kW was still accepted on it and one
  other site, and got 249 kW. A purchase under an import limit did the same. Under a power limit the site kept its allowance, so an order got half.
- **Cause.** Only dispatch reads the range that a site states. Admission, allowances, offline parts and calls derive a range from the
  ratings, and each had its own list of faults. None had the lost meter, and admission's lacked `timer_untested`.
- **Fix.** `Status.CanDeliver` is the one list of faults. `getDischargePower`, `getChargePower` and `getConnectionLimits`, which all of
  those use, apply the site's rule for a lost meter. The time at which a raise's floor is forced ignores it, because a meter that is
  lost for a second would force that floor days ahead.
- **Tests.** `site_faults_test.go` in `round`, and `tests/cases/lost-meter-site-is-sold`.
- **Cost.** A site adds nothing to admission during the test of its timer, as during the restart before it.
