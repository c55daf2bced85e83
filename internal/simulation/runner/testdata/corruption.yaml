# The clean history that TestVerifyRejectsCorruptedHistories corrupts.
name: corruption
seed: 21
duration: 24s
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 4
load:
  orders: {per_second: 1, power_mw: [-2, 2]}
  reads: {per_second: 10}
events:
  - {at: 0s, action: rebalance}
  - {at: 4s, action: isolate_sites, sites: {region: north}, for: 15s}
  - {at: 20s, action: pause_replica, replica: follower, for: 2s}
  - {at: 21s, action: order, power_mw: 1}
