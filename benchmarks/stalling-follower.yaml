# A follower stalls for 600 ms every 2 s, each time just before an order. See journal/second-feed.md.
name: stalling-follower
seed: 12
duration: 18s
warm_up: 15s
gateways: 4
fleet: {regions: {east: 200, west: 200}, sites_per_process: 200}
network: {round_trip: 100ms, jitter: 50ms, replica_round_trip: 20ms}
events:
  - {at: 1s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 1020ms, action: order, power_mw: 40}
  - {at: 3s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 3020ms, action: order, power_mw: -30}
  - {at: 5s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 5020ms, action: order, power_mw: 40}
  - {at: 7s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 7020ms, action: order, power_mw: -30}
  - {at: 9s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 9020ms, action: order, power_mw: 40}
  - {at: 11s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 11020ms, action: order, power_mw: -30}
  - {at: 13s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 13020ms, action: order, power_mw: 40}
  - {at: 15s, action: pause_replica, replica: follower, for: 600ms}
  - {at: 15020ms, action: order, power_mw: -30}
