# 36,000 real sites on three gateways, through a cut of a third. It needs 16 cores, /dev/net/tun and the program ip.
# For journal/late-renewals.md, confine the gateways to two cores with taskset, and 14 s into the load stop one of them
# for 2.5 s with SIGSTOP. As an event, that pause would excuse the late renewals.
name: stall-36000
seed: 12
duration: 85s
warm_up: 10s
gateways: 3
commitment_mwh: 5400
fleet:
  regions: {north: 12000, south: 8000, east: 8000, west: 8000}
  sites_per_process: 2000
  capacity_kwh: {mean: 600, sigma: 1.5}
network: {routed_cuts: true}
load:
  orders: {per_second: 1, power_mw: [-2000, 3600]}
events:
  - {at: 45s, action: isolate_sites, sites: {region: north}, for: 25s}
