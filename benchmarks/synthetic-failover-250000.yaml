# 250,000 synthetic sites under the mixed load. The leader crashes twice and freezes twice, each time just before an order.
# It needs make build-synthetic. See journal/leader-takeover.md.
name: synthetic-failover-250000
seed: 12
duration: 70s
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
  - {at: 8s, action: pause_replica, replica: leader, for: 3s}
  - {at: 8020ms, action: order, power_mw: -12000}
  - {at: 23s, action: kill_replica, replica: leader, for: 2s}
  - {at: 23020ms, action: order, power_mw: 20000}
  - {at: 43s, action: pause_replica, replica: leader, for: 3s}
  - {at: 43020ms, action: order, power_mw: -12000}
  - {at: 60s, action: kill_replica, replica: leader, for: 2s}
  - {at: 60020ms, action: order, power_mw: 20000}
