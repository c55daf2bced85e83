# Cuts in the kernel: one that outlasts the leases, and two of one direction that overlap it.
name: routed-cuts
seed: 1
duration: 32s
commitment_mwh: 4
fleet:
  regions: {north: 10, south: 10, east: 10, west: 10}
  sites_per_process: 20
network: {routed_cuts: true}
events:
  - {at: 0s, action: order, power_mw: 1}
  - {at: 4s, action: isolate_sites, sites: {region: north}, for: 26s}
  - {at: 10s, action: isolate_sites, sites: {percent: 10}, direction: uplink, for: 5s}
  - {at: 12s, action: isolate_sites, sites: {percent: 10}, direction: downlink, for: 5s}
