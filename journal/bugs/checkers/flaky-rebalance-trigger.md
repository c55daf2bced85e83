# The trigger `rebalance_half_done` sometimes never fired

Found by a model tester, in 1 of 4 runs of `scenarios/leader-crash.yaml`. The runner polled the fleet status, which waits for
a pass over the fleet. With 4,000 sites on a busy machine, single polls took 160 ms, and a rebalance can be half done for only
one allocation interval of 200 ms. That explains a miss, but none was reproduced.

The runner now polls `GET /v1/rebalance`, which needs no pass. `TestRebalanceStatusNeedsNoPassOverTheFleet` shows that.
Cost: one endpoint.
