# Orders only, for 100000 sites packed into few processes.
name: steady-100000
seed: 11
duration: 30s
gateways: 6
commitment_mwh: 15000
fleet:
  regions: {north: 30000, south: 25000, east: 20000, west: 15000, central: 10000}
  sites_per_process: 5000
  capacity_kwh: {mean: 600, sigma: 0.5}
load:
  orders: {per_second: 0.5, power_mw: [-10000, 15000]}
