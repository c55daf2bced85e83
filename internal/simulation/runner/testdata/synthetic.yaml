# Synthetic sites on a lossy link, through a cut that outlasts their leases and a crash of the leader.
name: synthetic
seed: 1
duration: 36s
gateways: 2
commitment_mwh: 30
fleet:
  synthetic: true
  regions: {north: 90, south: 80, east: 70, west: 60}
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, jitter: 50ms, loss_percent: 2}
load:
  orders: {per_second: 1, power_mw: [-10, 15]}
  reserve_changes: {per_second: 5, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 10, zipf: 1.1}
events:
  - {at: 5s, action: isolate_sites, sites: {region: north}, for: 25s}
  - {at: 33s, action: kill_replica, replica: leader}
