# The loss of a zone

## Problem

With the leader and 6 of 20 gateways lost at aedc7887, 67,000 of 250,000 sites fell back. The other gateways had room for 252,000 connections, and refused
about six for each site that moved. It was seen once.

A lost node's sites dial their watchers, which divides them evenly. A gateway then needs about 10 s for its 5,400 handshakes. But each site gave its watcher only until its own
session ended, 1 to 2 s, and then dialled other nodes as well. Each such attempt took a descriptor from a site that had no other, and each refusal made that one back off.
Those runs also had the simulator's [expiring dials](returning-sites.md#the-simulators-own-queue).

## Changes

- A site whose assigned node has accepted its TCP connection dials no other for up to 7 s.
- It keeps its watch during a suspension. The earliest sites used to close it just before the notice came.
- A gateway keeps no files, so it accepts connections up to 95% of its open-file limit. Placement still counts on 90%, and moves the rest to the followers.
  The balancer tolerates 3% between gateways, which is more than the margin of that run.

Waiting connections still count against the limit, because they are descriptors.

## Results

In one run of `benchmarks/zone-loss-15000.yaml`, no site fell back.
