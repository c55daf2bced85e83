# The fleet follows a regulation signal for 30 minutes, through a leader kill and a cut of its largest region.
name: regulation-signal
seed: 21
duration: 1802s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.2}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms}
churn: {offline_percent: 2, outage: [5s, 90s]}
events:
  - {at: 1s, action: signal, file: ../examples/signal.csv, amplitude_mw: 200, for: 1800s}
  - {at: 600s, action: kill_replica, replica: leader, for: 30s}
  - {at: 1200s, action: isolate_sites, sites: {region: north}, for: 120s}
