# Trades of groups run inside those of their region and of the fleet, beside a raise, a cut, a call, a stop and a crash.
name: groups-small
seed: 31
duration: 75s
commitment_mwh: 3
gateways: 1
fleet:
  regions: {north: 24, south: 16, east: 12}
  groups_per_region: 4
  sites_per_process: 4
  capacity_kwh: {mean: 600, sigma: 0.5}
  initial_soc_percent: [60, 90]
  clock_offset: [-5s, 5s]
events:
  - {at: 1s, action: order, region: north/g0, power_mw: 0.5, for: 70s}
  - {at: 2s, action: order, region: south/g1, power_mw: -0.2, for: 68s}
  - {at: 3s, action: schedule, region: north/g1, start: 8s, interval: 30s, powers_mw: [0.3, 0.4]}
  - {at: 6s, action: order, region: north, power_mw: 1.2, for: 24s}
  - {at: 11s, action: signal, region: east/g2, file: ../../examples/signal.csv, amplitude_mw: 0.1, for: 20s}
  - {at: 14s, action: raise_reserve, sites: {region: east/g0}, percent: 70, ready_in: 10s, for: 30s}
  - {at: 17s, action: order, power_mw: 2, for: 18s}
  - {at: 21s, action: isolate_sites, sites: {region: north/g0, percent: 34}, for: 40s}
  - {at: 40s, action: standby_call, power_mw: 1.5, for: 12s}
  - {at: 56s, action: stop, region: south/g1, for: 4s}
  - {at: 64s, action: kill_replica, replica: leader, for: 4s}
