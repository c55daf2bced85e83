# ../blackout.yaml with 1% of the fleet.
name: blackout-small
seed: 22
duration: 80s
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 0.5}
  initial_headroom_kwh: [0.2, 1.5]
events:
  - {at: 0s, action: order, power_mw: 1}
  - {at: 4s, action: blackout, sites: {region: north}, load_percent: 80, for: 66s}
  - {at: 4s, action: isolate_sites, sites: {region: north}, for: 60s}
  - {at: 45s, action: blackout, sites: {region: south, percent: 20}, load_percent: 50, for: 20s}
