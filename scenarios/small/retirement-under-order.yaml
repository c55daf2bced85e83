# ../retirement-under-order.yaml with 1% of the fleet.
name: retirement-under-order-small
seed: 14
duration: 12s
commitment_mwh: 0
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 2}
  - {at: 4s, action: retire_sites, sites: {region: east, percent: 25}}
