# A third of the sites of two large gateways return from a cut of 50 s. benchmarks/run-pinned gives each role few cores.
name: return-18000
seed: 12
duration: 78s
warm_up: 2s
gateways: 2
commitment_mwh: 2700
fleet:
  regions: {north: 6000, south: 4000, east: 4000, west: 4000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
network: {routed_cuts: true}
load:
  orders: {per_second: 1, power_mw: [-1000, 1800]}
events:
  - {at: 5s, action: isolate_sites, sites: {region: north}, for: 50s}
