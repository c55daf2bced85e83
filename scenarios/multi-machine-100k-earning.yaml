# 100,000 sites with tariffs deliver a schedule, and a new leader must plan them all. See docs/multi-machine.md.
name: multi-machine-100k-earning
seed: 12
duration: 200s
start_time: 2027-07-14T19:01:00-07:00
gateways: 12
commitment_mwh: 15000
fleet:
  regions: {north: 30000, south: 22000, east: 22000, west: 20000, island: 6000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
economics:
  - time_zone: America/Los_Angeles
    tariff_file: ../examples/tariff.json
    load_file: ../examples/load.csv
    price_file: ../examples/prices.csv
load:
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # 0: a schedule from 30 s to 190 s
  - {at: 10s, action: schedule, start: 20s, interval: 20s, powers_mw: [3000, 5000, 2000, 0, 4000, 6000, 1000, 3000]}
  # 1: an order that displaces it
  - {at: 55s, action: order, power_mw: 7000, for: 10s}
  # 2: a leader crash
  - {at: 100s, action: kill_replica, replica: leader, for: 15s}
  # 3: an order under the new leader
  - {at: 135s, action: order, power_mw: 2000, for: 10s}
