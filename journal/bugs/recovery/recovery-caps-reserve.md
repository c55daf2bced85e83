# A restore cut a reported reserve to the registered capacity

Found by a model tester (ops-8). A site that enforced 900 kWh got the 600 kWh of its old registration.

The session limited the reported floors. It now passes them on, and the leader gives no lease to a site whose floors its
row cannot hold. `TestRecoveredSiteWaitsForTheCapacityThatItsFloorsNeed` shows it, and the tester's script passes.

Cost: that site stays in fallback, with `battery_mismatch`, until its capacity is edited.
