# scenarios/multi-machine-250k-mixed.yaml with a period in which two gateways stall for about 0.3 s at a time. It needs
# 25 site machines. The step apply-faults of benchmarks/run-machine applies events 0 to 3.
name: multi-machine-250k-stalls
seed: 12
duration: 560s
gateways: 21
commitment_mwh: 37500
fleet:
  regions: {north: 75000, south: 55000, east: 50000, west: 50000, island: 20000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 1, power_mw: [-15000, 25000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0, 1: two gateways stall
  - {at: 320s, action: slow_replica, replica: 3, percent: 65, for: 100s}
  - {at: 320s, action: slow_replica, replica: 6, percent: 60, for: 100s}
  # 2, 3: the leader freezes, and its successor crashes
  - {at: 435s, action: pause_replica, replica: leader, for: 5s}
  - {at: 455s, action: kill_replica, replica: leader, for: 5s}
  # 4 to 6: a leader crash in a rebalance, and a regional cut
  - {at: 480s, action: rebalance}
  - {at: 480s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  - {at: 485s, action: isolate_sites, sites: {region: north}, for: 50s}
