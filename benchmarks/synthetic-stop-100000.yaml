# 100,000 synthetic sites on the reference link are stopped under a held order: twice in full contact, and twice in a
# split. It needs make build-synthetic. See docs/synthetic-sites.md.
name: synthetic-stop-100000
seed: 7
duration: 56s
warm_up: 5s
gateways: 8
commitment_mwh: 15000
fleet:
  synthetic: true
  regions: {north: 30000, south: 25000, east: 20000, west: 15000, island: 10000}
  capacity_kwh: {mean: 600, sigma: 1.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 0s, action: order, power_mw: 5000}
  - {at: 4s, action: stop, for: 7s}
  - {at: 16s, action: stop, for: 7s}
  - {at: 27s, action: isolate_sites, sites: {region: north}, for: 26s}
  - {at: 32s, action: stop, for: 7s}
  - {at: 44s, action: stop, for: 7s}
