# 250,000 synthetic sites on the reference link without its loss, with the mixed load, a leader that crashes and freezes, and the three failures.
# It needs make build-synthetic. See docs/synthetic-sites.md.
name: synthetic-faults-250000
seed: 12
duration: 110s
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
  orders: {per_second: 1, power_mw: [-15000, 25000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 10s, action: pause_replica, replica: leader, for: 5s}
  - {at: 10100ms, action: order, power_mw: -12000}
  - {at: 28s, action: kill_replica, replica: leader, for: 2s}
  - {at: 28100ms, action: order, power_mw: 20000}
  - {at: 50s, action: rebalance}
  - {at: 50s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  - {at: 50s, action: isolate_sites, sites: {region: north}, trigger: rebalance_half_done, for: 40s}
