# Sites sell into an evening price spike under a demand-charge tariff. The leader fails, a region is cut
# off, and a charge order that cannot be met within the demand limits overrides the plans.
name: earning-small
seed: 9
duration: 30s
start_time: 2027-07-14T19:01:00-07:00
replicas: 3
commitment_mwh: 1
fleet:
  regions: {north: 8, south: 6, east: 6}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 0.5}
  duration_hours: [3, 4]
  initial_soc_percent: [80, 95]
  clock_offset: [-5s, 5s]
economics:
  - time_zone: America/Los_Angeles
    tariff_file: ../../examples/tariff.json
    load_file: ../../examples/load.csv
    price_file: ../../examples/prices.csv
  - region: east # No tariff and no building: these sites only trade.
    time_zone: America/Los_Angeles
    price_file: ../../examples/prices.csv
load:
  reserve_changes: {per_second: 1, percent: [10, 30], zipf: 1.1}
  reads: {per_second: 10, zipf: 1.1}
events:
  - {at: 3s, action: order, power_mw: 1, for: 4s}
  - {at: 5s, action: kill_replica, replica: leader, for: 8s}
  - {at: 14s, action: order, power_mw: -2.5, for: 5s}
  - {at: 20s, action: isolate_sites, sites: {region: south}, for: 6s}
