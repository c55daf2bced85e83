# Every site gets a new envelope three times. Under benchmarks/run-pinned with busy loops, the gateways then fall behind.
name: overload-18000
seed: 12
duration: 50s
warm_up: 2s
gateways: 2
commitment_mwh: 2700
fleet:
  regions: {north: 6000, south: 4000, east: 4000, west: 4000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
load:
  orders: {per_second: 1, power_mw: [-1000, 1800]}
events:
  - {at: 4s, action: rebalance}
  - {at: 6s, action: stop, for: 3s}
