# A sale and a standby call continue through 10 minutes without any center node, and then through a regional cut
# of 10 minutes. Each interval of the sale changes within one of them. The sites have tariffs and skewed clocks.
name: offline-delivery
seed: 36
duration: 1400s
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
    tariff_file: ../examples/tariff.json
    load_file: ../examples/load.csv
    price_file: ../examples/prices.csv
events:
  - {at: 2s, action: schedule, start: 20s, interval: 270s, powers_mw: [1.2, 0.5, 1, -0.6, 0.8], offline_duration: 15m}
  - {at: 30s, action: standby_call, power_mw: 0.6, for: 660s, offline_duration: 15m}
  - {at: 50s, action: kill_replica, replica: all, for: 600s}
  - {at: 730s, action: isolate_sites, sites: {region: north}, for: 600s}
