# A longer call puts the release at sites that are too slow for a shorter one (open)

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** In a fleet of 400 kW and 20 kW sites, a call of 1.5 MW and 40 s is met alone. Beside a call of 20 kW and an hour
  it gets at most 86%, without a fault. The large sites stop at their floors with 7.3 kWh of share each.
- **Cause (from the code):** `selectHorizon` selects the longer call's end, within which every site can deliver its share. So
  `releaseShares` lowers all shares equally, and no later round moves the release to the large sites.
- **Test:** `tests/cases/longer-call-misplaces-release`.
