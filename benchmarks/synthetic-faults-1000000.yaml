# 1,000,000 synthetic sites on the reference link without its loss, with the mixed load, a leader that crashes and freezes, and the three failures.
# It needs make build-synthetic. See docs/synthetic-sites.md.
name: synthetic-faults-1000000
seed: 12
duration: 110s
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
events:
  - {at: 10s, action: pause_replica, replica: leader, for: 5s}
  - {at: 10100ms, action: order, power_mw: -48000}
  - {at: 28s, action: kill_replica, replica: leader, for: 2s}
  - {at: 28100ms, action: order, power_mw: 80000}
  - {at: 50s, action: rebalance}
  - {at: 50s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  - {at: 50s, action: isolate_sites, sites: {region: north}, trigger: rebalance_half_done, for: 40s}
