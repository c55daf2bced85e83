# Market traffic behind cellular links: tariffs, a schedule and a regulation signal, with reserve changes, reads and
# churn. The leader is killed in a rebalance as the north is cut off, and the north later returns at once.
# Name a recorded signal with --signal-file. It needs /dev/net/tun.
name: market
seed: 31
duration: 330s
warm_up: 7s
start_time: 2027-07-14T18:00:00-07:00
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 100
  capacity_kwh: {mean: 600, sigma: 1.2}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
economics:
  - time_zone: America/Los_Angeles
    tariff_file: ../examples/tariff.json
    load_file: ../examples/load.csv
    price_file: ../examples/prices.csv
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
churn: {offline_percent: 2, outage: [5s, 90s]}
load:
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 0s, action: schedule, start: 9s, interval: 64s, powers_mw: [150, 200, 120, 180, 140]}
  - {at: 10s, action: signal, file: ../examples/signal.csv, amplitude_mw: 80, for: 318s}
  - {at: 100s, action: rebalance}
  - {at: 100s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  - {at: 100s, action: isolate_sites, sites: {region: north}, trigger: rebalance_half_done, for: 60s}
