# 4,000 site processes on 994 machines. The cut is long, because it reaches the machines at different times.
name: multi-machine-1000
seed: 11
duration: 190s
replicas: 5
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 900, east: 900, west: 800, island: 200}
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
churn: {offline_percent: 1, outage: [5s, 90s]}
load:
  orders: {per_second: 1, power_mw: [-400, 480]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0 to 2: a regional cut with lowerings, then the mass reconnect
  - {at: 15s, action: isolate_sites, sites: {region: north}, for: 90s}
  - {at: 60s, action: set_client_reserve, sites: {percent: 10}, percent: 5}
  - {at: 80s, action: set_commitment, commitment_mwh: 500}
  # 3, 4: a leader crash in a rebalance
  - {at: 160s, action: rebalance}
  - {at: 160s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
