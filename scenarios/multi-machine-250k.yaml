# 250,000 sites under a mixed load, through the three failures and a cold start. See docs/multi-machine.md.
name: multi-machine-250k
seed: 12
duration: 260s
gateways: 16
commitment_mwh: 37500
fleet:
  regions: {north: 75000, south: 55000, east: 55000, west: 50000, island: 15000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 0.5, power_mw: [-25000, 30000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0: an unchanged commitment, which gives the report a window without faults
  - {at: 0s, action: set_commitment, commitment_mwh: 37500, for: 70s}
  # 1: a regional cut, then the mass reconnect
  - {at: 85s, action: isolate_sites, sites: {region: north}, for: 60s}
  # 2, 3: a leader crash in a rebalance
  - {at: 170s, action: rebalance}
  - {at: 170s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  # 4: a cold start of the center
  - {at: 210s, action: kill_replica, replica: all, for: 5s}
