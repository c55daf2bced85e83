# 100,000 sites under a mixed load, through the three failures. See docs/multi-machine.md.
name: multi-machine-100k
seed: 12
duration: 240s
gateways: 12
commitment_mwh: 15000
fleet:
  regions: {north: 30000, south: 22000, east: 22000, west: 20000, island: 6000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 0.5, power_mw: [-10000, 12000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0: an unchanged commitment, which gives the report a window without faults
  - {at: 0s, action: set_commitment, commitment_mwh: 15000, for: 110s}
  # 1: a regional cut, then the mass reconnect
  - {at: 125s, action: isolate_sites, sites: {region: north}, for: 60s}
  # 2, 3: a leader crash in a rebalance
  - {at: 210s, action: rebalance}
  - {at: 210s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
