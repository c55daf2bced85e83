# The voters diverge over an order's run in an upgrade from aedc7887

- **Found by** an independent tester (a model), by reading the changes to the packages that `control/fleet` calls.
- **How it showed.** One voter is upgraded. A region has a sale, another an order, and the fleet an opposite signal. When the sale is
  briefly short, every voter logs `replicas have diverged`, and `replica_divergence` names the upgraded one. That breaks R4.
- **Cause.** `listChildParts` in `control/position/delivery.go` gained a rule: an opposite claim first explains what the inner schedules
  lack. `recordOrderPower` applies entries of cluster version 6 with it, through `ComputeSettledPowers`. Only version 5 kept its rule.
- **Test.** `tests/cases/order-run-diverges-in-upgrade`.
- **Open.**
