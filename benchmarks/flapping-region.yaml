# Under random orders, the north's links fail for 0.3 to 3 s and return for 0.5 to 3 s, for 25 s. It needs /dev/net/tun.
name: flapping-region
seed: 11
duration: 60s
warm_up: 7s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 1000, east: 800, west: 600, central: 400}
  sites_per_process: 1000
  capacity_kwh: {mean: 600, sigma: 0.5}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms, loss_percent: 2}
load:
  orders: {per_second: 2, power_mw: [-300, 300]}
events:
  - {at: 10000ms, action: isolate_sites, sites: {region: north}, for: 700ms}
  - {at: 13000ms, action: isolate_sites, sites: {region: north}, for: 3000ms}
  - {at: 19000ms, action: isolate_sites, sites: {region: north}, for: 2700ms}
  - {at: 22400ms, action: isolate_sites, sites: {region: north}, for: 1100ms}
  - {at: 24300ms, action: isolate_sites, sites: {region: north}, for: 1800ms}
  - {at: 29000ms, action: isolate_sites, sites: {region: north}, for: 1700ms}
  - {at: 32700ms, action: isolate_sites, sites: {region: north}, for: 2300ms}
