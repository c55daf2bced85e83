# Orders that do not wait for a slow gateway

## Problem

At 250,000 real sites, half of the gateways had written an order after 132 ms, and the last after 340 ms. Each of 21 gateways carries
5% of a step, and the tolerance is 1%, so every order waited for the slowest. Hosts withheld CPU time in bursts of 0.2 to 1 s. That is too
irregular for [the drain](slow-nodes-and-zones.md), and mostly shorter than the 600 ms after which a node's sites counted as silent.

## Designs

[The manual](../docs/allocation.md#late-gateways) has the rules of both.

- **Avoidance.** The leader counts each node's delays, and splits targets among the sites of the other nodes.
- **Withdrawal.** The leader takes back the steps that a silent gateway has not confirmed, and gives them to other sites.
