# ../steady.yaml with 1% of the fleet, and less headroom because the run is shorter.
name: steady-small
seed: 1
duration: 45s
replicas: 3
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  initial_headroom_kwh: [0.2, 1.5]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
churn: {offline_percent: 2, outage: [5s, 90s]}
load:
  orders: {per_second: 1, power_mw: [-1, 5]}
  reserve_changes: {per_second: 2, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 20, zipf: 1.1}
