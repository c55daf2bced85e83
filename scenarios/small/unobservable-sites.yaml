# Sites that change their power unseen: a raise through an uplink cut, and restarts during a cut.
name: unobservable-sites
seed: 740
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
load:
  reserve_changes:
    per_second: 5
    percent: [10, 40]
    zipf: 1.1
  reads: {per_second: 20, zipf: 1.1}
settings: {contingency: none}
events:
  - {at: 1s, action: order, power_mw: 10}
  - {at: 2s, action: set_client_reserve, sites: {region: west}, percent: 97}
  - {at: 4s, action: isolate_sites, sites: {region: east}, direction: uplink}
  - {at: 4s, action: isolate_sites, sites: {region: west}}
  - {at: 9s, action: order, power_mw: 4}
  - {at: 22s, action: set_client_reserve, sites: {region: east}, percent: 90}
  - {at: 24s, action: order, power_mw: 2}
  - {at: 37s, action: kill_sites, sites: {region: west, percent: 50}, for: 1s}
  - {at: 39s, action: order, power_mw: -2}
  - {at: 52s, action: kill_replica, replica: all, for: 1s}
  - {at: 56s, action: order, power_mw: -8}
