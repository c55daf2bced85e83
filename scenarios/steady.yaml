# Orders, reserve changes and reads with 2% of the sites offline. Half the sites start just above
# their total floor, so floors limit their discharge.
name: steady
seed: 1
duration: 120s
replicas: 3
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  initial_headroom_kwh: [0.2, 5]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
churn: {offline_percent: 2, outage: [5s, 90s]}
load:
  orders: {per_second: 1, power_mw: [-100, 500]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
