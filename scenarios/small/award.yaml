# An award keeps its power beside a sale of all the rest, through a cut of 30% of the sites and a leader kill.
name: award
seed: 21
duration: 30s
commitment_mwh: 3
fleet:
  regions: {north: 6, south: 7, east: 7}
  sites_per_process: 4
  capacity_kwh: {mean: 600, sigma: 0.3}
  clock_offset: [-5s, 5s]
events:
  - {at: 0s, action: capacity_award, award: regulation, up_mw: 1, down_mw: 1, duration: 15m, for: 29s}
  - {at: 1s, action: schedule, start: 4s, interval: 24s, powers_mw: [50], fit: true}
  - {at: 2s, action: signal, award: regulation, file: ../../examples/signal.csv, amplitude_mw: 1, for: 26s}
  - {at: 6s, action: kill_sites, sites: {region: north}, for: 16s}
  - {at: 16s, action: kill_replica, replica: leader, for: 4s}
