# Orders are held while a few sites or voters at a time are cut off, stopped, broken or decommissioned.
# The largest sites are under 10% of the fleet by count, but over 10% by share.
name: partial-losses
seed: 14
duration: 56s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 200}
  - {at: 4s, action: isolate_sites, sites: {largest: 387}, for: 4s}
  - {at: 4100ms, action: set_commitment, commitment_mwh: 500}
  - {at: 10s, action: kill_replica, replica: follower, for: 14s}
  - {at: 13s, action: kill_replica, replica: follower, for: 2s}
  - {at: 15s, action: order, power_mw: 250}
  - {at: 28s, action: pause_sites, sites: {percent: 5}, for: 9s}
  - {at: 30s, action: kill_replica, replica: follower, for: 1s}
  - {at: 39s, action: kill_sites, sites: {percent: 5}, for: 6s}
  - {at: 47s, action: fail_batteries, sites: {percent: 5}, for: 4s}
  - {at: 52s, action: retire_sites, sites: {region: east, percent: 6}}
  - {at: 54s, action: revoke_sites, sites: {region: west, percent: 6}}
