# A schedule runs with a signal on top, yields to an order, and continues through a leader kill.
name: trading
seed: 21
duration: 24s
commitment_mwh: 3
fleet:
  regions: {north: 8, south: 6, east: 6}
  sites_per_process: 2
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
events:
  - {at: 0s, action: schedule, start: 2s, interval: 4s, powers_mw: [1, 0, -0.8, 1.2, 0.6]}
  - {at: 0s, action: schedule, start: 3s, interval: 1h, powers_mw: [500]}
  - {at: 1s, action: schedule, region: east, start: 18s, interval: 1m, powers_mw: [0.2], for: 2s}
  - {at: 3s, action: order, power_mw: 0.3, for: 2s}
  - {at: 4500ms, action: signal, file: ../../examples/signal.csv, amplitude_mw: 2, for: 12s}
  - {at: 9s, action: kill_replica, replica: leader, for: 4s}
