# Sites are drained and reserves are raised under a held order, and a cut begins halfway along the link.
name: maintenance-small
seed: 3
duration: 48s
commitment_mwh: 1
fleet:
  regions: {north: 12, south: 12, east: 12}
  sites_per_process: 12
network: {round_trip: 40ms}
events:
  - {at: 0s, action: order, power_mw: 1}
  - {at: 2s, action: drain_sites, sites: {largest: 2}, for: 40s}
  - {at: 3s, action: raise_reserve, sites: {region: south}, percent: 50, ready_in: 2s, for: 14s}
  - {at: 20s, action: isolate_sites, sites: {region: east, percent: 10}, position: 0.5, for: 5s}
