# A fleet without free energy delivers its whole commitment, against an order for more and through a leader crash.
# The commitment is small, so that the call and the refill take minutes instead of hours.
name: standby-call
seed: 17
duration: 310s
commitment_mwh: 4
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  maker_minimum_percent: [5, 5]
  client_reserve_percent: [20, 20]
  initial_soc_percent: [21.3, 21.4]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
churn: {offline_percent: 2, outage: [5s, 90s]}
events:
  - {at: 0s, action: order, power_mw: 900, for: 250s}
  - {at: 190s, action: standby_call, power_mw: 240, for: 60s, refill: 45s}
  - {at: 210s, action: kill_replica, replica: leader, for: 15s}
