# A schedule showed delivered energy as displaced (trading-17)

**Found.** A model tester saw 5,000 Wh displaced, where a call had suspended the sale for only 1,167 Wh.

**Cause.** The call's last decision to suspend trades was applied to its whole duration.

**Fix.** A call keeps the times at which that decision changed.

**Test.** `TestScheduleShowsOnlyWhatACallHasSuspended`.

**Cost.** Up to 128 times for each call, from cluster version 4. Earlier calls keep the old figure.
