# Two of three voters are lost three times behind cellular links, while orders, reserve changes and reads accumulate.
# It needs /dev/net/tun.
name: quorum-return
seed: 5
duration: 62s
warm_up: 5s
replicas: 3
commitment_mwh: 150
fleet:
  regions: {north: 300, south: 200, east: 200, west: 200, central: 100}
  sites_per_process: 100
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 1, power_mw: [-75, 75]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 4s, action: kill_replica, replica: 0, for: 8s}
  - {at: 4s, action: kill_replica, replica: 1, for: 8s}
  - {at: 24s, action: kill_replica, replica: 1, cause: power_loss, for: 8s}
  - {at: 24s, action: kill_replica, replica: 2, cause: power_loss, for: 8s}
  - {at: 44s, action: kill_replica, replica: 0, for: 8s}
  - {at: 44s, action: kill_replica, replica: 2, for: 8s}
