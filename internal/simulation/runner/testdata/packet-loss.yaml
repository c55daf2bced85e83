name: packet-loss
seed: 13
duration: 8s
commitment_mwh: 1
fleet:
  regions: {north: 5, south: 5, east: 5, west: 5}
  sites_per_process: 20
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, loss_percent: 2}
load:
  reads: {per_second: 40, zipf: 1.1}
events:
  - {at: 0s, action: order, power_mw: 1}
  - {at: 4s, action: isolate_sites, sites: {percent: 50}, for: 3s}
