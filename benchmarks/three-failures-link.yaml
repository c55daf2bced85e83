# scenarios/three-failures.yaml behind cellular links, at 2 random orders a second. It needs /dev/net/tun.
name: three-failures-link
seed: 15
duration: 90s
warm_up: 7s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 100
  capacity_kwh: {mean: 600, sigma: 1.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
churn: {offline_percent: 2, outage: [5s, 90s]}
load:
  orders: {per_second: 2, power_mw: [-300, 300]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 8s, action: rebalance}
  - {at: 8s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 15s}
  - {at: 8s, action: isolate_sites, sites: {region: north}, trigger: rebalance_half_done, for: 60s}
