# Sites are retired while they follow an order. Without a commitment, they need not leave service first.
name: retirement-under-order
seed: 14
duration: 12s
commitment_mwh: 0
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 200}
  - {at: 4s, action: retire_sites, sites: {region: east, percent: 6}}
