# 250,000 synthetic sites of similar size, with about 52 GW. A third of the steps exceed half of that.
# It needs make build-synthetic. See docs/synthetic-sites.md.
name: synthetic-steps-250000
seed: 12
duration: 110s
warm_up: 5s
gateways: 12
commitment_mwh: 37500
fleet:
  synthetic: true
  disable_datagrams: true
  regions: {north: 75000, south: 62500, east: 50000, west: 37500, island: 25000}
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms}
load:
  orders: {per_second: 1, power_mw: [-30000, 30000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
