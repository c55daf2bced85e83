# ../mass-reconnect.yaml with 1% of the fleet.
name: mass-reconnect-small
seed: 3
duration: 75s
replicas: 3
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 9, east: 9, west: 8, island: 2}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
load:
  orders: {per_second: 1, power_mw: [-4, 4.8]}
  reserve_changes: {per_second: 2, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 20, zipf: 1.1}
events:
  - {at: 2800ms, action: order, power_mw: 4.5}
  - {at: 3s, action: isolate_sites, sites: {region: north}, for: 45s}
  - {at: 58s, action: isolate_sites, sites: {region: north}, for: 12s}
