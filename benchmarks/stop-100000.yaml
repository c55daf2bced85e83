# 100,000 sites, packed into few processes, are stopped under a held order: in full contact, and in a split.
name: stop-100000
seed: 11
duration: 40s
gateways: 6
commitment_mwh: 15000
fleet:
  regions: {north: 30000, south: 25000, east: 20000, west: 15000, central: 10000}
  sites_per_process: 5000
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {routed_cuts: true}
events:
  - {at: 0s, action: order, power_mw: 5000}
  - {at: 5s, action: stop, for: 7s}
  - {at: 19s, action: isolate_sites, sites: {region: west}, for: 14s}
  - {at: 24s, action: stop, for: 12s}
