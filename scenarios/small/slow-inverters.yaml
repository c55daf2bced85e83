# ../slow-inverters.yaml with 1% of the fleet.
name: slow-inverters-small
seed: 21
duration: 30s
commitment_mwh: 6
fleet:
  regions: {north: 12, south: 7, east: 7, west: 7, central: 7}
  sites_per_process: 10
  capacity_kwh: {mean: 600, sigma: 0.5}
  ramp_percent_per_second: [50, 100]
  response_delay: [100ms, 800ms]
events:
  - {at: 0s, action: order, power_mw: 4}
  - {at: 10s, action: order, power_mw: -2}
  - {at: 10700ms, action: order, power_mw: 1}
  - {at: 20s, action: order, power_mw: -3}
