# A recovery made pending client reserves active

Found by a model tester (ops-5). The shares lost their energy to the clients, and the enforced reserve stayed at zero.

`AdoptFloors` took the envelope's whole base as active. From cluster version 4, the active base does not rise above the
saved one. `TestRecoveryKeepsABasePending` and `TestAdoptionKeepsItsEffectBeforeVersion4` show it, and the tester's script
passes. No cost.
