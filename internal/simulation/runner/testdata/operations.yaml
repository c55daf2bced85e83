# The load under which the tests run cluster commands.
name: operations
seed: 8
duration: 30s
replicas: 3
gateways: 1
commitment_mwh: 4
fleet:
  regions: {north: 16, south: 12, east: 12}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 0.5}
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  clock_offset: [-5s, 5s]
load:
  orders: {per_second: 2, power_mw: [-3, 3]}
  reserve_changes: {per_second: 2, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 20, zipf: 1.1}
