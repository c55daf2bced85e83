# 250,000 real sites on hosts that withhold CPU time

## The questions

One machine cannot run 250,000 real sites, and synthetic ones have no sockets, handshakes or loss. The smallest set of machines that can has 36 with 106 cores:
three voters of three cores, seven machines of two cores for 21 gateways, 25 site machines of three, and an operator of eight. The scenario is
`benchmarks/multi-machine-250k-stalls.yaml`, and `benchmarks/run-machine` runs each step.

1. Before the speed work: **where does an order's time go at d5ba740b, without a fault and while two gateways stall, and where do the nodes spend their CPU time and memory?** One run, with profiles.
2. After it: **which targets does the new code meet, and what does it gain over aedc7887 on the same machines?** Three runs of each, alternately.
3. **Do a fleet limit, a large lowering, a stop, settlement and the loss of a zone work at this size?** One fleet.
