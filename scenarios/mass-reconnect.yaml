# The north loses contact during a discharge, and returns within one second after its shares have
# been replaced, with stale setpoints and a backlog. A second cut ends while its leases are live.
name: mass-reconnect
seed: 3
duration: 120s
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
  - {at: 9800ms, action: order, power_mw: 450}
  - {at: 10s, action: isolate_sites, sites: {region: north}, for: 60s}
  - {at: 95s, action: isolate_sites, sites: {region: north}, for: 12s}
