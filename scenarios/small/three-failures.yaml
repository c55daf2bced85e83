# ../three-failures.yaml with 1% of the fleet.
name: three-failures-small
seed: 15
duration: 60s
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 80ms}
churn: {offline_percent: 2, outage: [5s, 90s]}
load:
  orders: {per_second: 2, power_mw: [-3, 3]}
  reserve_changes: {per_second: 2, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 20, zipf: 1.1}
events:
  - {at: 8s, action: rebalance}
  - {at: 8s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  - {at: 8s, action: isolate_sites, sites: {region: north}, trigger: rebalance_half_done, for: 45s}
