# The north is cut off for 10 minutes, under orders that the other regions can always deliver.
name: long-cut
seed: 16
duration: 630s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 80ms}
churn: {offline_percent: 2, outage: [5s, 90s]}
load:
  orders: {per_second: 2, power_mw: [-300, 300]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 10s, action: isolate_sites, sites: {region: north}, for: 600s}
