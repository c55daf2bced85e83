# Every battery has its own ramp and delay, and orders change before and after the power has settled.
name: slow-inverters
seed: 21
duration: 30s
commitment_mwh: 600
fleet:
  regions: {north: 1200, south: 700, east: 700, west: 700, central: 700}
  sites_per_process: 250
  capacity_kwh: {mean: 600, sigma: 0.5}
  ramp_percent_per_second: [50, 100]
  response_delay: [100ms, 800ms]
events:
  - {at: 0s, action: order, power_mw: 400}
  - {at: 10s, action: order, power_mw: -200}
  - {at: 10700ms, action: order, power_mw: 100}
  - {at: 20s, action: order, power_mw: -300}
