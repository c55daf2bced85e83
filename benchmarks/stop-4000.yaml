# The fleet is stopped under a held order: twice in full contact, and twice in a split.
name: stop-4000
seed: 7
duration: 70s
replicas: 3
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 900, east: 900, west: 800, island: 200}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 0s, action: order, power_mw: 200}
  - {at: 5s, action: stop, for: 7s}
  - {at: 17s, action: stop, for: 7s}
  - {at: 29s, action: isolate_sites, sites: {region: north}, for: 34s}
  - {at: 34s, action: stop, for: 7s}
  - {at: 46s, action: stop, for: 20s}
