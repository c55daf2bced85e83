# 250,000 sites under an order a second, through a fleet limit, a stop, a regional cut and the loss of a zone. It needs
# 25 site machines. See docs/multi-machine.md.
name: multi-machine-250k-operations
seed: 12
duration: 460s
gateways: 21
zones: 3
commitment_mwh: 37500
fleet:
  regions: {north: 75000, south: 55000, east: 50000, west: 50000, island: 20000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 1, power_mw: [-15000, 25000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 100s, action: limit, percent: 15, for: 50s}
  - {at: 180s, action: stop, for: 20s}
  - {at: 230s, action: isolate_sites, sites: {region: north}, for: 50s}
  - {at: 350s, action: pause_replica, replica: leader_zone, for: 70s}
