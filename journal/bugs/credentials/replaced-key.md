# A replaced controller's refusal counted its successor as stopped

Found by a model tester (site-9). When the new controller was cut off, the fleet ran 100 kW above its order for 17 s.

The record of a refusal did not say which controller was refused. `Hello` now has the boot ID, and the leader applies a
refusal only to a status of that boot. `TestRefusedKeyCountsOnlyForTheBootThatWasRefused` shows it.

Cost: one field in `Hello`. A refused controller of an earlier release sends none, and has the old effect.
