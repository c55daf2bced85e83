# Nested limits change beside orders, a call, a raised reserve, a cut, killed controllers and a new leader.
name: limits-small
seed: 7
duration: 75s
commitment_mwh: 2
fleet:
  regions: {north: 12, south: 12, east: 12}
  sites_per_process: 4
network: {round_trip: 40ms}
events:
  - {at: 0s, action: limit, region: north, percent: 30, default_percent: 10}
  - {at: 0s, action: limit, region: east, percent: 40, default_percent: 5, start: 50s, later_percent: 10}
  - {at: 4s, action: order, power_mw: 100}
  - {at: 8s, action: limit, percent: 35, default_percent: 20, for: 20s}
  - {at: 8s, action: limit, sites: {largest: 2}, percent: 10, for: 30s}
  - {at: 12s, action: set_client_reserve, sites: {region: north, percent: 25}, percent: 60}
  - {at: 14s, action: order, power_mw: 1}
  - {at: 16s, action: standby_call, power_mw: 1, for: 45s}
  - {at: 20s, action: isolate_sites, sites: {region: north, percent: 50}, for: 42s}
  - {at: 24s, action: limit, region: north, percent: 12, default_percent: 10}
  - {at: 30s, action: kill_sites, sites: {region: east, percent: 30}, for: 3s}
  - {at: 38s, action: kill_replica, replica: leader, for: 5s}
