# Orders only, for 4000 sites packed into few processes.
name: steady-4000
seed: 11
duration: 30s
warm_up: 7s
gateways: 0
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 4000
  capacity_kwh: {mean: 600, sigma: 0.5}
load:
  orders: {per_second: 0.5, power_mw: [-400, 600]}
