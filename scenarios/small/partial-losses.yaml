# ../partial-losses.yaml with 1% of the fleet.
name: partial-losses-small
seed: 14
duration: 56s
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 2}
  - {at: 4s, action: isolate_sites, sites: {largest: 3}, for: 4s}
  - {at: 4100ms, action: set_commitment, commitment_mwh: 5}
  - {at: 10s, action: kill_replica, replica: follower, for: 14s}
  - {at: 13s, action: kill_replica, replica: follower, for: 2s}
  - {at: 15s, action: order, power_mw: 2.5}
  - {at: 28s, action: pause_sites, sites: {percent: 5}, for: 9s}
  - {at: 30s, action: kill_replica, replica: follower, for: 1s}
  - {at: 39s, action: kill_sites, sites: {percent: 5}, for: 6s}
  - {at: 47s, action: fail_batteries, sites: {percent: 5}, for: 4s}
  - {at: 52s, action: retire_sites, sites: {region: east, percent: 25}}
  - {at: 54s, action: revoke_sites, sites: {region: west, percent: 25}}
