# The leader is killed when a rebalance of every share is half saved. The new leader finishes it.
name: leader-crash
seed: 4
duration: 60s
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
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
load:
  orders: {per_second: 1, power_mw: [-400, 600]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 15s, action: rebalance}
  - {at: 15s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
