# A call's shortfall included energy that it had delivered

ID: core6-5

**Found.** A model tester saw a shortfall of 15,000 Wh on a running call that had delivered 11,452 of 15,000 Wh.

**Cause.** Overlapping calls shared their shortfall by power, up to each call's whole energy.

**Fix.** A call's part is at most its undelivered energy, and longer calls get the rest.

**Test.** `TestShortfallOfACallExcludesWhatItHasDelivered`.

**Cost.** None.
