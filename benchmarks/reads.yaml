# 50 clients that each send 100 reads a second, with 2% of the sites offline.
name: reads
seed: 12
duration: 10s
warm_up: 5s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
load:
  orders: {per_second: 1, power_mw: [-400, 600]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 5000, clients: 50, zipf: 1.1}
churn: {offline_percent: 2, outage: [5s, 90s]}
