# An order runs near the end of a month while a region is cut off. The settlement test adds its own trades.
name: settlement-small
seed: 12
duration: 25s
start_time: 2027-07-31T23:49:50Z
replicas: 3
commitment_mwh: 0.5
fleet:
  regions: {north: 5, south: 3, east: 4}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 3]
  initial_soc_percent: [80, 95]
  clock_offset: [-5s, 5s]
events:
  - {at: 2s, action: order, power_mw: 0.6, for: 16s}
  - {at: 9s, action: isolate_sites, sites: {region: south}, for: 12s}
