# A sale was accepted on the deferred part of a change to `stacked` (core12-3)

**Found.** A model tester sold 6,250 Wh for the time just after a call. The sites charged through it, and it was settled at -9,999 Wh.

**Cause.** Admission took each site's saved client reserve, but the accounting mode of its envelope, which a call's deferral keeps
at `overlapping`.

**Fix.** Admission and temporary raises plan with the saved mode.

**Test.** `TestOfferExcludesTheChargeOfADeferredStackedFloor`.

**Cost.** None.
