# Sites, a region and then the fleet are stopped beside an order, a raise, a call, a cut and restarts.
name: stop-small
seed: 7
duration: 62s
commitment_mwh: 2
fleet:
  regions: {north: 12, south: 12, east: 12}
  sites_per_process: 4
network: {round_trip: 40ms}
events:
  - {at: 0s, action: order, power_mw: 1}
  - {at: 2s, action: stop, sites: {largest: 2}, for: 6s}
  - {at: 4s, action: stop, region: south, for: 10s}
  - {at: 6s, action: set_client_reserve, sites: {region: south, percent: 25}, percent: 35}
  - {at: 10s, action: standby_call, power_mw: 1, for: 45s}
  - {at: 18s, action: isolate_sites, sites: {region: east}, for: 14s}
  - {at: 22s, action: stop, for: 26s}
  - {at: 34s, action: kill_sites, sites: {region: north}, disk: stale, for: 2s}
  - {at: 38s, action: kill_replica, replica: all, for: 1s}
