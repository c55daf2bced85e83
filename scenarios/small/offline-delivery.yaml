# ../offline-delivery.yaml with an outage and a cut of 40 s each.
name: offline-delivery-small
seed: 36
duration: 118s
start_time: 2027-07-14T19:01:00-07:00
replicas: 3
commitment_mwh: 2
fleet:
  regions: {north: 12, south: 10, east: 10}
  sites_per_process: 8
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [2, 4]
  initial_soc_percent: [70, 90]
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
economics:
  - time_zone: America/Los_Angeles
    tariff_file: ../../examples/tariff.json
    load_file: ../../examples/load.csv
    price_file: ../../examples/prices.csv
events:
  - {at: 1s, action: schedule, start: 4s, interval: 38s, powers_mw: [1.2, 0.5, 1], offline_duration: 2m}
  - {at: 5s, action: standby_call, power_mw: 0.6, for: 60s, offline_duration: 2m}
  - {at: 12s, action: kill_replica, replica: all, for: 40s}
  - {at: 68s, action: isolate_sites, sites: {region: north}, for: 40s}
