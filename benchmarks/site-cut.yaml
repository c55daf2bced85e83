# 1,200 sites are cut off just before an order, and return with a 10-minute backlog.
name: site-cut
seed: 12
duration: 620s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 250
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
load:
  orders: {per_second: 1, power_mw: [-250, 250]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 5s, action: isolate_sites, sites: {region: north}, for: 10m}
  - {at: 5s, action: order, power_mw: 400}
