# The fleet holds an award beside a trader who sells all that is offered, through a cut of 30% of the sites and a leader
# kill. Its inverters take 1 s.
name: capacity-award
seed: 21
duration: 420s
commitment_mwh: 30
fleet:
  regions: {north: 60, south: 50, east: 45, west: 45}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 0.8}
  clock_offset: [-5s, 5s]
  response_delay: [1s, 1s]
network: {round_trip: 100ms}
events:
  - {at: 0s, action: capacity_award, award: regulation, up_mw: 10, down_mw: 10, duration: 30m, for: 418s}
  - {at: 2s, action: signal, award: regulation, file: ../examples/signal.csv, amplitude_mw: 10, for: 414s}
  - {at: 3s, action: schedule, start: 10s, interval: 200s, powers_mw: [100], fit: true}
  - {at: 6s, action: schedule, start: 210s, interval: 200s, powers_mw: [-100], fit: true}
  - {at: 60s, action: isolate_sites, sites: {region: north}, for: 120s}
  - {at: 240s, action: kill_replica, replica: leader, for: 30s}
