# Two lowerings of 75,000 reserves among 150,000 synthetic sites, on the reference link.
# It needs make build-synthetic. See journal/lowering-evidence.md.
name: synthetic-lowering-150000
seed: 12
duration: 26s
warm_up: 2s
gateways: 12
commitment_mwh: 15000
fleet:
  synthetic: true
  regions: {north: 75000, south: 40000, east: 35000}
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 1, power_mw: [-9000, 15000]}
events:
  - {at: 3s, action: set_client_reserve, sites: {region: north}, percent: 7}
  - {at: 15s, action: set_client_reserve, sites: {region: north}, percent: 6}
