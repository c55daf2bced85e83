# Orders only, for 16000 sites packed into few processes.
name: steady-16000
seed: 11
duration: 30s
warm_up: 22s
gateways: 0
commitment_mwh: 2400
fleet:
  regions: {north: 4800, south: 4000, east: 3200, west: 2400, central: 1600}
  sites_per_process: 8000
  capacity_kwh: {mean: 600, sigma: 0.5}
load:
  orders: {per_second: 0.5, power_mw: [-1600, 2400]}
