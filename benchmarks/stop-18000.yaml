# stop-100000.yaml for benchmarks/run-pinned: the sites of two large gateways are stopped twice under a held order.
name: stop-18000
seed: 11
duration: 30s
warm_up: 2s
gateways: 2
commitment_mwh: 2700
fleet:
  regions: {north: 6000, south: 4000, east: 4000, west: 4000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
events:
  - {at: 0s, action: order, power_mw: 1000}
  - {at: 4s, action: stop, for: 8s}
  - {at: 20s, action: stop, for: 8s}
