# The certificate authority is replaced beside orders, a call and a raise, through a leader crash, a cut and restarts.
# The last two events make every site and node connect again after `finish`.
name: authority-small
seed: 11
duration: 32s
gateways: 1
commitment_mwh: 2
fleet:
  regions: {north: 8, south: 8, east: 8}
  sites_per_process: 4
network: {round_trip: 20ms}
load:
  orders: {per_second: 1, power_mw: [-0.5, 0.5]}
events:
  - {at: 0s, action: standby_call, power_mw: 0.5, for: 8s}
  - {at: 0s, action: raise_reserve, sites: {region: south}, percent: 35, ready_in: 1h}
  - {at: 1s, action: isolate_sites, sites: {region: east, percent: 25}, for: 12s}
  - {at: 1s, action: kill_sites, sites: {region: north, percent: 25}, for: 9s}
  - {at: 2s, action: replace_authority}
  - {at: 2500ms, action: kill_replica, replica: leader, for: 3s}
  - {at: 26s, action: kill_sites, sites: {region: south}, disk: empty, for: 1s}
  - {at: 28s, action: kill_replica, replica: all, for: 1s}
