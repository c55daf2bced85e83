# 250,000 sites without faults, on the center of multi-machine-100k.yaml. See docs/multi-machine.md.
name: multi-machine-250k
seed: 12
duration: 60s
gateways: 12
commitment_mwh: 37500
fleet:
  regions: {north: 75000, south: 55000, east: 55000, west: 50000, island: 15000}
  sites_per_process: 2500
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 0.5, power_mw: [-25000, 30000]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
