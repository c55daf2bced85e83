# 1,000,000 synthetic sites under the mixed load: over 300 orders without a fault, then a leader that freezes, one that
# crashes, and the three failures. It needs make build-synthetic, and two cores for each gateway. See docs/multi-machine.md.
name: multi-machine-synthetic-1m
seed: 12
duration: 460s
gateways: 32
commitment_mwh: 150000
fleet:
  synthetic: true
  disable_datagrams: true
  regions: {north: 300000, south: 220000, east: 200000, west: 200000, island: 80000}
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms}
load:
  orders: {per_second: 1, power_mw: [-60000, 100000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0, 1: the leader freezes, and its successor crashes
  - {at: 335s, action: pause_replica, replica: leader, for: 5s}
  - {at: 355s, action: kill_replica, replica: leader, for: 5s}
  # 2 to 4: a leader crash in a rebalance, and a regional cut, which the gateways apply
  - {at: 380s, action: rebalance}
  - {at: 380s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  - {at: 385s, action: isolate_sites, sites: {region: north}, for: 50s}
