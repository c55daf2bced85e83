# An order follows a pause and a silent cut of the leader at once.
name: leader-silence
seed: 12
duration: 24s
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
  - {at: 5s, action: pause_replica, replica: leader, for: 6s}
  - {at: 5s, action: order, power_mw: 650}
  - {at: 15s, action: isolate_replica, replica: leader, for: 6s}
  - {at: 15s, action: order, power_mw: -600}
