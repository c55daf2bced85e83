# Cellular links with bursts of packet loss, through a regional cut and a leader crash. It needs /dev/net/tun.
name: lossy-link-small
seed: 13
duration: 40s
replicas: 3
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 10, east: 10, west: 8}
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2, loss_burst: 2}
load:
  orders: {per_second: 1, power_mw: [-3, 3]}
  reads: {per_second: 20, zipf: 1.1}
events:
  - {at: 10s, action: isolate_sites, sites: {region: north}, for: 10s}
  - {at: 30s, action: kill_replica, replica: leader, for: 5s}
