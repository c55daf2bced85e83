# 100,000 sites on 24 center cores: 4 for each replica and 1 for each gateway. See docs/multi-machine.md.
name: multi-machine-100k
seed: 12
duration: 185s
gateways: 12
commitment_mwh: 15000
fleet:
  regions: {north: 30000, south: 22000, east: 22000, west: 20000, island: 6000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 0.5, power_mw: [-10000, 12000]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0: an unchanged commitment, which gives the report a window without faults
  - {at: 0s, action: set_commitment, commitment_mwh: 15000, for: 30s}
  # 1 to 3: a leader kill, with orders during the election
  - {at: 42s, action: kill_replica, replica: leader, for: 10s}
  - {at: 42.5s, action: order, power_mw: 9000}
  - {at: 43.5s, action: order, power_mw: -6000}
  # 4, 5: a regional cut with a lowering, then the mass reconnect
  - {at: 70s, action: isolate_sites, sites: {region: north}, for: 60s}
  - {at: 110s, action: set_commitment, commitment_mwh: 12500}
  # 6, 7: a leader crash in a rebalance
  - {at: 160s, action: rebalance}
  - {at: 160s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
