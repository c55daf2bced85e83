# While one of three voters is down, each of the other two restarts. Then a follower restarts alone.
name: second-restart-small
seed: 7
duration: 20s
replicas: 3
commitment_mwh: 4
fleet:
  regions: {north: 16, south: 12, east: 12}
  sites_per_process: 20
  capacity_kwh: {mean: 600, sigma: 0.5}
load:
  orders: {per_second: 2, power_mw: [-3, 3]}
  reserve_changes: {per_second: 2, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 20, zipf: 1.1}
events:
  - {at: 1s, action: kill_replica, replica: follower, for: 14s}
  - {at: 3s, action: kill_replica, replica: follower, for: 2s}
  - {at: 9s, action: kill_replica, replica: leader, for: 2s}
  - {at: 17s, action: kill_replica, replica: follower, for: 1s}
