# 250,000 synthetic sites get a fleet limit of 15% of their rated power, beside orders that all fit it.
# It needs make build-synthetic. See journal/large-limits.md.
name: synthetic-limit-250000
seed: 12
duration: 45s
warm_up: 5s
gateways: 12
commitment_mwh: 37500
fleet:
  synthetic: true
  disable_datagrams: true
  regions: {north: 75000, south: 62500, east: 50000, west: 37500, island: 25000}
  capacity_kwh: {mean: 600, sigma: 1.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms}
load:
  orders: {per_second: 1, power_mw: [-8000, 10000]}
events:
  - {at: 5s, action: limit, percent: 15, for: 35s}
