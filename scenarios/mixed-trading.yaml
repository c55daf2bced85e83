# Very unequal sites with 2% churn sell all that the center will accept, for two regions and then for the fleet. An
# order, a signal, a call, a raise and a drain compete for the same energy. The batteries are fast, so that it runs out.
name: mixed-trading
seed: 23
duration: 290s
warm_up: 10s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 1
  capacity_kwh: {mean: 600, sigma: 1.5}
  duration_hours: [0.25, 0.5]
network: {round_trip: 80ms}
churn: {offline_percent: 2, outage: [5s, 90s]}
events:
  - {at: 0s, action: raise_reserve, sites: {region: west, percent: 20}, percent: 45, ready_in: 200s, for: 240s}
  - {at: 1s, action: drain_sites, sites: {largest: 2}, for: 280s}
  - {at: 5s, action: standby_call, power_mw: 1000, for: 30s}
  - {at: 8s, action: signal, file: ../examples/signal.csv, amplitude_mw: 200, for: 200s}
  - {at: 10s, action: schedule, region: south, start: 50s, interval: 60s, powers_mw: [3000, -1000, 3000], fit: true}
  - {at: 14s, action: schedule, region: east, start: 80s, interval: 90s, powers_mw: [400, 200], fit: true}
  - {at: 18s, action: schedule, start: 45s, interval: 80s, powers_mw: [12000, 6000, 12000], fit: true}
  - {at: 60s, action: order, region: north, power_mw: 300, for: 100s}
