# Long orders while 20% of the controllers are paused and a region's are killed.
name: stopped-controllers
seed: 703
duration: 70s
replicas: 3
commitment_mwh: 15
fleet:
  regions: {north: 90, south: 50, east: 35, west: 20, tiny: 5}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 1.5}
  duration_hours: [2, 4]
  maker_minimum_percent: [5, 10]
  client_reserve_percent: [10, 30]
  initial_soc_percent: [60, 95]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
  initial_headroom_kwh: [0.2, 5]
load:
  reserve_changes:
    per_second: 5
    percent: [10, 40]
    zipf: 1.1
  reads: {per_second: 20, zipf: 1.1}
events:
  - {at: 1s, action: order, power_mw: 20}
  - {at: 4s, action: pause_sites, sites: {percent: 20}, for: 60s}
  - {at: 4s, action: kill_sites, sites: {region: east}, for: 50s}
  - {at: 10s, action: order, power_mw: 5}
  - {at: 24s, action: order, power_mw: -5}
  - {at: 40s, action: order, power_mw: 3, for: 13s}
  - {at: 56s, action: order, region: north, power_mw: 1}
