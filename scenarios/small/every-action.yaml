# Every field and action of the format, with overlapping faults.
name: every-action-small
seed: 5
duration: 60s
start_time: 2027-07-14T16:00:00-07:00
replicas: 5
gateways: 1
commitment_mwh: 6
settings: {reserve_accounting: overlapping, contingency: 3, churn_margin_percent: 2, split_fleet_percent: 15, split_region_percent: 60}
fleet:
  regions: {north: 24, south: 20, east: 16}
  sites_per_process: 4
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  initial_headroom_kwh: [0.2, 5]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 20ms, jitter: 10ms, replica_round_trip: 4ms}
churn: {offline_percent: 2, outage: [5s, 20s]}
load:
  orders: {per_second: 1, power_mw: [-3, 3]}
  reserve_changes: {per_second: 2, percent: [10, 40], zipf: 0.8}
  reads: {per_second: 20, zipf: 1.1}
events:
  - {at: 1s, action: order, power_mw: 0.5, region: east, for: 10s}
  - {at: 2s, action: set_commitment, commitment_mwh: 7, for: 50s}
  - {at: 3s, action: set_client_reserve, sites: {largest: 3}, percent: 45, for: 50s}
  - {at: 4s, action: step_clock, sites: {percent: 25}, offset: -1h, for: 30s}
  - {at: 5s, action: step_clock, replica: leader, offset: 40s, for: 20s}
  - {at: 6s, action: isolate_sites, sites: {region: north, percent: 12.5}, direction: uplink, for: 40s}
  - {at: 7s, action: isolate_sites, sites: {percent: 5}, direction: downlink, for: 35s}
  - {at: 8s, action: delay_sites, sites: {percent: 5}, delay: 3s, for: 15s}
  - {at: 9s, action: kill_sites, sites: {percent: 5}, disk: stale, for: 5s}
  - {at: 10s, action: kill_replica, replica: follower, disk: empty, for: 4s}
  - {at: 12s, action: pause_sites, sites: {largest: 1}, for: 10s}
  - {at: 16s, action: kill_sites, sites: {largest: 1}, disk: empty, for: 3s}
  - {at: 20s, action: pause_replica, replica: leader, for: 4s}
  - {at: 22s, action: kill_replica, replica: gateway, for: 3s}
  - {at: 27s, action: isolate_replica, replica: leader, for: 5s}
  - {at: 30s, action: kill_replica, replica: 2, disk: stale, for: 3s}
  - {at: 38s, action: isolate_minority, replica: leader, sites: {region: east}, for: 6s}
  - {at: 47s, action: kill_replica, replica: all, for: 1s}
  - {at: 56s, action: rebalance}
  - {at: 56s, action: pause_replica, replica: leader, trigger: rebalance_half_done}
