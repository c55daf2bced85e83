# ../standby-call.yaml with 1% of the fleet, and batteries that are eight times as fast.
name: standby-call-small
seed: 17
duration: 58s
commitment_mwh: 0.04
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [0.25, 0.5]
  maker_minimum_percent: [5, 5]
  client_reserve_percent: [20, 20]
  initial_soc_percent: [21.3, 21.4]
  clock_offset: [-5s, 5s]
events:
  - {at: 0s, action: order, power_mw: 90, for: 40s}
  - {at: 25s, action: standby_call, power_mw: 9.6, for: 15s, refill: 12s}
  - {at: 30s, action: kill_replica, replica: leader, for: 5s}
