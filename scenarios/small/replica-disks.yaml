# Each disk fault of a replica in turn, then a simultaneous kill of all replicas.
name: replica-disks-small
seed: 7
duration: 40s
replicas: 3
commitment_mwh: 4
fleet:
  regions: {north: 16, south: 12, east: 12}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 0.5}
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  clock_offset: [-5s, 5s]
load:
  orders: {per_second: 2, power_mw: [-3, 3]}
  reserve_changes: {per_second: 2, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 20, zipf: 1.1}
events:
  - {at: 2s, action: kill_replica, replica: leader, disk: corrupt, for: 2s}
  - {at: 3s, action: kill_sites, sites: {largest: 1}, disk: corrupt, for: 2s}
  - {at: 10s, action: kill_replica, replica: leader, disk: empty, for: 2s}
  - {at: 18s, action: kill_replica, replica: leader, disk: stale, for: 2s}
  - {at: 26s, action: kill_replica, replica: leader, cause: full_disk, for: 2s}
  - {at: 34s, action: kill_replica, replica: all, for: 1s}
