# Orders only, for 40000 sites packed into few processes. It runs long enough to time the commands of docs/cli.md.
name: steady-40000
seed: 11
duration: 240s
gateways: 3
commitment_mwh: 6000
fleet:
  regions: {north: 12000, south: 10000, east: 8000, west: 6000, central: 4000}
  sites_per_process: 5000
  capacity_kwh: {mean: 600, sigma: 0.5}
load:
  orders: {per_second: 0.5, power_mw: [-4000, 6000]}
