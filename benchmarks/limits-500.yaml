# 500 feeders of 4 sites, whose limits change beside cuts, killed controllers, a new leader and clocks that are 5 s off.
name: limits-500
seed: 11
duration: 130s
commitment_mwh: 100
fleet:
  regions: {north: 500, south: 500, east: 500, west: 500}
  groups_per_region: 125
  sites_per_process: 50
  initial_soc_percent: [80, 95]
  clock_offset: [-5s, 5s]
network: {round_trip: 100ms, jitter: 50ms, loss_percent: 2}
events:
  - {at: 0s, action: limit, each_group: true, percent: 40, default_percent: 10, start: 70s, later_percent: 15}
  - {at: 15s, action: order, power_mw: 10000, for: 5s}
  - {at: 24s, action: order, power_mw: -10000, for: 4s}
  - {at: 30s, action: order, power_mw: 10000, for: 80s}
  - {at: 34s, action: step_clock, replica: follower, offset: 5s}
  - {at: 40s, action: isolate_sites, sites: {percent: 20}, for: 50s}
  - {at: 44s, action: limit, region: north, each_group: true, percent: 20, default_percent: 10}
  - {at: 46s, action: limit, region: south, percent: 25, default_percent: 10}
  - {at: 50s, action: kill_sites, sites: {percent: 10}, for: 15s}
  - {at: 56s, action: kill_replica, replica: leader, for: 10s}
  - {at: 95s, action: limit, each_group: true, percent: 30, default_percent: 10}
  - {at: 120s, action: order, power_mw: 10000, for: 5s}
