# Orders only, for 1000 sites packed into few processes.
name: steady-1000
seed: 11
duration: 30s
warm_up: 3s
gateways: 0
commitment_mwh: 150
fleet:
  regions: {north: 300, south: 250, east: 200, west: 150, central: 100}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
load:
  orders: {per_second: 0.5, power_mw: [-100, 150]}
