# ../held-order.yaml with 1% of the fleet.
name: held-order-small
seed: 11
duration: 72s
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
events:
  - {at: 0s, action: order, power_mw: 2.5}
  - {at: 4s, action: isolate_sites, sites: {percent: 100}, for: 1500ms}
  - {at: 8s, action: isolate_sites, sites: {percent: 100}, for: 3s}
  - {at: 14s, action: delay_sites, sites: {percent: 100}, delay: 2s, for: 4s}
  - {at: 22s, action: kill_replica, replica: all, for: 4s}
  - {at: 31s, action: order, power_mw: 1.5, start: 38s, for: 6s}
  - {at: 35s, action: pause_replica, replica: all, for: 14s}
  - {at: 53s, action: order, region: north, power_mw: 0.8}
  - {at: 53500ms, action: order, region: north, power_mw: -0.4, start: 62s, for: 5s}
  - {at: 57s, action: isolate_sites, sites: {region: north}, for: 13s}
