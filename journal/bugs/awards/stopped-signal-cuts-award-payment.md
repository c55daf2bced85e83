# An award paid for a signal that the bands had stopped

Found at aedc7887 by an independent tester (a model). The stopped power counted as the award's error and as lost availability, so it
was paid 28.76 of 91.11.

That power is now a stated curtailment. `TestSignalWithoutUnsoldEnergyIsStatedAsCurtailed` shows it. Cost: none.
