# The leader of three voters in one zone freezes four times, 10 ms before an order. It needs /dev/net/tun.
# The warm-up outlasts the two minutes for which the sites' start can lengthen the followers' timeout.
name: frozen-leader
seed: 11
duration: 36s
warm_up: 125s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, jitter: 50ms, loss_percent: 2}
events:
  - {at: 2s, action: pause_replica, replica: leader, for: 3s}
  - {at: 2010ms, action: order, power_mw: 300}
  - {at: 11s, action: pause_replica, replica: leader, for: 3s}
  - {at: 11010ms, action: order, power_mw: -200}
  - {at: 20s, action: pause_replica, replica: leader, for: 3s}
  - {at: 20010ms, action: order, power_mw: 250}
  - {at: 29s, action: pause_replica, replica: leader, for: 3s}
  - {at: 29010ms, action: order, power_mw: -150}
