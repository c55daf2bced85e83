# The largest region loses its grid and its network, and some other sites lose only their grid.
name: blackout
seed: 22
duration: 80s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 250
  capacity_kwh: {mean: 600, sigma: 0.5}
  initial_headroom_kwh: [0.2, 1.5]
events:
  - {at: 0s, action: order, power_mw: 100}
  - {at: 4s, action: blackout, sites: {region: north}, load_percent: 80, for: 66s}
  - {at: 4s, action: isolate_sites, sites: {region: north}, for: 60s}
  - {at: 45s, action: blackout, sites: {region: south, percent: 20}, load_percent: 50, for: 20s}
