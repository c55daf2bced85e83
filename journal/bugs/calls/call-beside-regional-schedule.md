# A call ran on beside a regional schedule (not reproduced)

**Found.** A model tester saw a call of 35 s run 6.2 s on beside a regional schedule, with no fault.

**Tried.** The scenario ran 21 times with 3c86fe0, 9 of them with its own seed, and 4 times with later code. Every call
was settled at 36.0 s of its power, as documented. The first run's history was not kept.

**Result.** No cause was found, and nothing was changed. `zephra verify` now rejects such an overrun, so a repetition
will show.
