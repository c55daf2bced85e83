# Five replicas and two gateways on a slow network, with lost disks and a pause during a partition.
name: overlapping-faults
seed: 296
duration: 70s
replicas: 5
commitment_mwh: 30
fleet:
  regions: {north: 90, south: 50, east: 35, west: 20, tiny: 5}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 1.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
  initial_headroom_kwh: [0.2, 5]
load:
  reserve_changes:
    per_second: 5
    percent: [10, 40]
    zipf: 1.1
  reads: {per_second: 20, zipf: 1.1}
  orders:
    per_second: 1
    power_mw: [-20.0, 30.0]
gateways: 2
network: {round_trip: 60ms, jitter: 30ms, replica_round_trip: 10ms}
events:
  - {at: 5s, action: kill_replica, replica: leader, disk: empty, for: 15s}
  - {at: 6s, action: kill_replica, replica: follower, disk: stale, for: 14s}
  - {at: 28s, action: isolate_minority, replica: leader, sites: {region: north}, for: 38s}
  - {at: 32s, action: pause_replica, replica: leader, for: 10s}
  - {at: 35s, action: set_client_reserve, sites: {percent: 10}, percent: 5}
  - {at: 50s, action: kill_replica, replica: gateway, disk: empty, for: 5s}
