# The leader's zone freezes. After "ulimit -n 8400", the gateways of the two other zones have 120 spare connections.
name: zone-loss-15000
seed: 12
duration: 45s
warm_up: 5s
gateways: 3
zones: 3
commitment_mwh: 2250
fleet:
  regions: {north: 5000, south: 4000, east: 3000, west: 3000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
load:
  orders: {per_second: 1, power_mw: [-900, 1500]}
events:
  - {at: 5s, action: pause_replica, replica: leader_zone, for: 35s}
