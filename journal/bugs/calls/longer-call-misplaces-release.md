# A longer call put the release at sites that were too slow for a shorter one

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** In a fleet of 400 kW and 20 kW sites, a call of 1.5 MW and 40 s was met alone. Beside a call of 20 kW and an hour
  it got at most 86%, without a fault. The large sites stopped at their floors with 7.3 kWh of share each.
- **Cause:** `selectHorizon` selected the longer call's end, within which every site can deliver its share. So
  `releaseShares` lowered all shares equally, and no later round moved the release to the large sites.
- **Fix:** A release first covers the deficit at the end of each shorter call, in ascending order, at the sites that can deliver
  it by then. That energy also counts for every later end. The total, and the release for a single call, are unchanged.
- **Test:** `TestReleaseServesAShortCallBesideALongerOne`, `tests/cases/longer-call-misplaces-release`.
- **Cost:** A release makes a few more passes over the sites for each distinct end.
