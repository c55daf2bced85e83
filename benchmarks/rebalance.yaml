# A rebalance of every share.
name: rebalance
seed: 12
duration: 10s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
events:
  - {at: 6s, action: rebalance}
