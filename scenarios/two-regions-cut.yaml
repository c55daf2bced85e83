# An order is held while two regions are cut off, which is more than the contingency covers.
name: two-regions-cut
seed: 13
duration: 80s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 250}
  - {at: 4s, action: isolate_sites, sites: {region: north}, for: 70s}
  - {at: 4s, action: isolate_sites, sites: {region: south}, for: 70s}
