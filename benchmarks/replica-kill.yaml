# An order follows each kill and each restart of a replica at once.
name: replica-kill
seed: 12
duration: 27s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
load:
  orders: {per_second: 1, power_mw: [-400, 600]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 5s, action: kill_replica, replica: leader, for: 8s}
  - {at: 5s, action: order, power_mw: 650}
  - {at: 13.1s, action: order, power_mw: -600}
  - {at: 16s, action: kill_replica, replica: follower, for: 8s}
  - {at: 16s, action: order, power_mw: 650}
  - {at: 24.1s, action: order, power_mw: -600}
