# A regulation signal for sites behind cellular links. Name a recorded signal with --signal-file. It needs /dev/net/tun.
name: regulation
seed: 11
duration: 80s
warm_up: 7s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.2}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
events:
  - {at: 0s, action: signal, file: ../examples/signal.csv, amplitude_mw: 200, for: 79s}
