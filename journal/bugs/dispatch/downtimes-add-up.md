# Self-discharge over several downtimes passed the floor

ID: a-m-19

- **Found by:** a model reviewer, by reasoning. A test on the simulated battery confirmed it.
- **Symptom:** After repeated downtimes of almost 6 hours without contact, the charge fell below the floor.
- **Cause:** A restarted controller knows no floor, and kept only the charge that it found. Each downtime lowered that
  charge.
- **Fix:** After 30 s without a floor the site also stores 0.025% of capacity, the self-discharge that the guard band
  allows for one downtime. A controller that finds its predecessor's recharge still running adds nothing.
- **Test:** `TestDowntimesWithoutContactDoNotAddUp`. It was not rerun on real processes, where it takes 12 hours.
- **Rejected or left:** A controller that runs for less than the time of that recharge still depends on the stated
  assumption. The entry's other half, that only `SoCRsvMin` keeps the floors in an island, needs a physical inverter.
- **Cost:** Each restart without contact charges 150 Wh into a battery of 600 kWh, at 0.5% of rated power.
