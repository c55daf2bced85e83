# 1,200 sites are cut off just before an order, and return after their leases have expired.
# The windows of the orders at 0.1 s and 43.05 s compare the other sites before the cut and during the reconnect.
name: reconnect
seed: 12
duration: 48s
warm_up: 4s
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
  - {at: 0.1s, action: order, power_mw: 100, for: 1s}
  - {at: 12s, action: isolate_sites, sites: {region: north}, for: 31s}
  - {at: 12s, action: order, power_mw: 400}
  - {at: 43.05s, action: order, power_mw: 100, for: 1s}
  - {at: 43.4s, action: order, power_mw: -100}
