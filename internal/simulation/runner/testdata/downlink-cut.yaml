# Only the north's downlink is cut, while its step awaits confirmation. The leader must learn that it was withdrawn.
name: downlink-cut
seed: 5
duration: 24s
commitment_mwh: 5
fleet: {regions: {north: 20, south: 40, east: 40}, sites_per_process: 5, duration_hours: 2, initial_soc_percent: 80}
network: {round_trip: 40ms, jitter: 20ms, loss_percent: 0.001}
events:
  - {at: 1s, action: order, power_mw: -10}
  - {at: 4s, action: order, power_mw: 10}
  - {at: 4300ms, action: isolate_sites, sites: {region: north}, direction: downlink, for: 18s}
