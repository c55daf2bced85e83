# The regional cut, the mass reconnect and the leader crash with 100,000 sites. See docs/multi-machine.md.
name: multi-machine-100k
seed: 12
duration: 130s
replicas: 5
gateways: 32
commitment_mwh: 15000
fleet:
  regions: {north: 30000, south: 22000, east: 22000, west: 20000, island: 6000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
load:
  orders: {per_second: 0.5, power_mw: [-10000, 12000]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 15s, action: isolate_sites, sites: {region: north}, for: 60s}
  - {at: 55s, action: set_commitment, commitment_mwh: 12500}
  - {at: 105s, action: rebalance}
  - {at: 105s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
