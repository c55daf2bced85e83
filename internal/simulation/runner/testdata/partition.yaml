# The test makes its own partition. The event only puts a relay between the nodes.
name: partition
seed: 1
duration: 20s
replicas: 3
commitment_mwh: 0.5
fleet:
  regions: {north: 5, south: 5}
  initial_soc_percent: [80, 95]
events:
  - {at: 2s, action: isolate_replica, replica: leader, for: 5s}
