# A second cut starts while sites send the backlogs of a first one. Their streams then stall for about as long as it
# lasts. See journal/returning-sites.md.
name: stalled-streams
seed: 12
duration: 104s
warm_up: 2s
gateways: 2
commitment_mwh: 1350
fleet:
  regions: {north: 3000, south: 2000, east: 2000, west: 2000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
network: {routed_cuts: true}
load:
  orders: {per_second: 1, power_mw: [-500, 900]}
events:
  - {at: 1s, action: isolate_sites, sites: {region: north}, for: 9s}
  - {at: 15s, action: isolate_sites, sites: {region: north}, for: 58s}
