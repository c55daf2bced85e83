# The faults of docs/multi-machine.md in sequence. It also runs on one machine.
name: multi-machine
seed: 11
duration: 320s
replicas: 5
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 900, east: 900, west: 800, island: 200}
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
churn: {offline_percent: 1, outage: [5s, 90s]}
load:
  orders: {per_second: 1, power_mw: [-400, 480]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0 to 2: a regional cut with lowerings, then the mass reconnect
  - {at: 15s, action: isolate_sites, sites: {region: north}, for: 60s}
  - {at: 35s, action: set_client_reserve, sites: {percent: 10}, percent: 5}
  - {at: 55s, action: set_commitment, commitment_mwh: 500}
  # 3, 4: a leader crash in a rebalance
  - {at: 105s, action: rebalance}
  - {at: 105s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  # 5, 6: clock steps
  - {at: 140s, action: step_clock, replica: all, offset: 1h, for: 20s}
  - {at: 140s, action: step_clock, sites: {region: north}, offset: -1h, for: 20s}
  # 7, 8: power loss on a minority; 9: on all replicas
  - {at: 175s, action: kill_replica, replica: 0, for: 10s}
  - {at: 175s, action: kill_replica, replica: 1, for: 10s}
  - {at: 210s, action: kill_replica, replica: all, for: 5s}
  # 10: a replaced machine
  - {at: 240s, action: kill_replica, replica: 2, disk: empty, for: 50s}
