# ../two-regions-cut.yaml with 1% of the fleet.
name: two-regions-cut-small
seed: 13
duration: 55s
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 2.5}
  - {at: 4s, action: isolate_sites, sites: {region: north}, for: 46s}
  - {at: 4s, action: isolate_sites, sites: {region: south}, for: 46s}
