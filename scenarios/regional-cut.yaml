# The north is silently cut off for 60 s. The allocator equalizes regional totals as far as the
# small island allows, so the north holds about 180 MWh. Each request during the cut is a lowering.
name: regional-cut
seed: 2
duration: 100s
replicas: 3
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 900, east: 900, west: 800, island: 200}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
load:
  orders: {per_second: 1, power_mw: [-400, 480]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 10s, action: isolate_sites, sites: {region: north}, for: 60s}
  - {at: 10100ms, action: set_commitment, commitment_mwh: 500}
  - {at: 11s, action: set_client_reserve, sites: {region: south, percent: 10}, percent: 5}
  - {at: 30s, action: set_client_reserve, sites: {region: north, percent: 10}, percent: 5}
  - {at: 60s, action: set_commitment, commitment_mwh: 500}
  - {at: 62s, action: set_client_reserve, sites: {percent: 10}, percent: 5}
