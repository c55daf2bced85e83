# An order is held through two outages that outlast every lease: a paused center, then a cut of all sites.
name: long-outage
seed: 12
duration: 110s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 250}
  - {at: 4s, action: pause_replica, replica: all, for: 45s}
  - {at: 58s, action: isolate_sites, sites: {percent: 100}, for: 45s}
