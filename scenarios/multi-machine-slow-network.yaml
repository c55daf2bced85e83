# No faults: every election, takeover or fallback is false. Apply the delays, the packet loss and the CPU load yourself.
name: multi-machine-slow-network
seed: 13
duration: 360s
commitment_mwh: 600
fleet:
  regions: {north: 1250, south: 1000, east: 1000, west: 750}
  sites_per_process: 250
  capacity_kwh: {mean: 600, sigma: 0.5}
  clock_offset: [-5s, 5s]
  clock_drift_ppm: [-200, 200]
load:
  orders: {per_second: 1, power_mw: [-400, 480]}
  reserve_changes: {per_second: 20, percent: [10, 40], zipf: 1.1}
  reads: {per_second: 200, zipf: 1.1}
events:
  # An unchanged commitment gives the report one window for each level of CPU load.
  - {at: 0s, action: set_commitment, commitment_mwh: 600, for: 108s}
  - {at: 122s, action: set_commitment, commitment_mwh: 600, for: 106s}
  - {at: 242s, action: set_commitment, commitment_mwh: 600, for: 106s}
