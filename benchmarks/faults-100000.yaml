# The mixed load at 100,000 real sites, through a cut of 30% and a crash of the leader. It needs 32 cores, 40 GB of
# memory, /dev/net/tun and the program ip.
name: faults-100000
seed: 12
duration: 45s
warm_up: 5s
gateways: 12
commitment_mwh: 15000
fleet:
  regions: {north: 30000, south: 25000, east: 20000, west: 15000, island: 10000}
  sites_per_process: 2500
  capacity_kwh: {mean: 600, sigma: 1.5}
network: {routed_cuts: true}
load:
  orders: {per_second: 1, power_mw: [-6000, 10000]}
  reserve_changes: {per_second: 50, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  - {at: 6s, action: isolate_sites, sites: {region: north}, for: 25s}
  - {at: 39s, action: kill_replica, replica: leader, for: 5s}
