# The leader's zone freezes. After "ulimit -n 20000", the gateways of the two other zones have room for exactly this fleet.
name: zone-loss-36000
seed: 12
duration: 35s
warm_up: 5s
gateways: 3
zones: 3
commitment_mwh: 5400
fleet:
  regions: {north: 12000, south: 10000, east: 8000, west: 6000}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 1.5}
load:
  orders: {per_second: 1, power_mw: [-2200, 3600]}
events:
  - {at: 3s, action: pause_replica, replica: leader_zone, for: 30s}
