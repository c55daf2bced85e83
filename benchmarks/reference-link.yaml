# Over 300 orders for sites behind cellular links. It needs /dev/net/tun.
name: reference-link
seed: 11
duration: 170s
warm_up: 7s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 2, power_mw: [-400, 600]}
