# The quorum is lost three times while orders keep coming: two of three voters lose power, then all three do, and
# then two are paused while a region reconnects.
name: quorum-returns
seed: 5
duration: 85s
replicas: 3
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 900, east: 900, west: 800, island: 200}
  sites_per_process: 50
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
load:
  orders: {per_second: 1, power_mw: [-200, 240]}
events:
  - {at: 12s, action: kill_replica, replica: 0, cause: power_loss, for: 5s}
  - {at: 12s, action: kill_replica, replica: 1, cause: power_loss, for: 5s}
  - {at: 36s, action: kill_replica, replica: all, cause: power_loss, for: 5s}
  - {at: 50s, action: isolate_sites, sites: {region: north}, for: 15s}
  - {at: 65200ms, action: pause_replica, replica: 1, for: 6s}
  - {at: 65200ms, action: pause_replica, replica: 2, for: 6s}
