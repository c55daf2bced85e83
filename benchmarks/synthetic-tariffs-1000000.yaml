# 1,000,000 synthetic sites on the reference link without its loss, with the mixed load, tariffs.
# It needs make build-synthetic. See docs/synthetic-sites.md.
name: synthetic-tariffs-1000000
seed: 12
duration: 60s
warm_up: 5s
gateways: 24
commitment_mwh: 150000
fleet:
  synthetic: true
  disable_datagrams: true
  regions: {north: 300000, south: 250000, east: 200000, west: 150000, island: 100000}
  capacity_kwh: {mean: 600, sigma: 1.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms}
load:
  orders: {per_second: 1, power_mw: [-60000, 100000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
start_time: 2027-07-14T19:01:00-07:00
economics:
  - time_zone: America/Los_Angeles
    tariff_file: ../examples/tariff.json
    load_file: ../examples/load.csv
    price_file: ../examples/prices.csv
