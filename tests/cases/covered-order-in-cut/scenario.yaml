seed: 1402
duration: 100s
warm_up: 2s
commitment_mwh: 30
gateways: 4
start_time: 2027-07-14T18:01:00-07:00
economics:
  - {time_zone: America/Los_Angeles, tariff_file: ../../../examples/tariff.json, load_file: ../../../examples/load.csv, price_file: ../../../examples/prices.csv}
fleet:
  regions: {north: 75, south: 75, east: 75, west: 75}
  groups_per_region: 2
  sites_per_process: 75
  initial_soc_percent: [55, 100]
  capacity_kwh: {mean: 600, sigma: 0.8}
events:
  - {at: 0s, action: schedule, start: 8s, interval: 40s, powers_mw: [-25, 25], fit: true}
  - {at: 2s, action: order, region: north/g0, power_mw: 4, for: 90s}
  - {at: 2s, action: order, region: north/g1, power_mw: 3, for: 90s}
  - {at: 10s, action: order, region: north, power_mw: -5, for: 70s}
  - {at: 12s, action: signal, region: south, file: ../../../examples/signal.csv, amplitude_mw: 8, for: 80s}
  - {at: 15s, action: pause_replica, replica: gateway, for: 1s}
  - {at: 25s, action: isolate_sites, sites: {region: east}, for: 15s}
  - {at: 45s, action: set_client_reserve, sites: {region: west}, percent: 70, for: 40s}
  - {at: 55s, action: standby_call, power_mw: 20, for: 25s}
  - {at: 62s, action: kill_replica, replica: leader, for: 10s}
