# Thousands of new limits delayed a restart

**Found.** An independent tester (a model) found it on real processes. After 4,000 new limits, a restart of all voters saved no stop and renewed no lease for 30 to 40 s.

**Cause.** Each new limit indexes all sites again, also in a replay, and its entry is too small to cause a checkpoint.

**Fix.** A voter writes a checkpoint once changes of limits have taken 0.5 s to apply. An index that follows one limit would also speed up the requests. It was not built, because limits and rows are addressed by their positions in sorted lists, which each insertion shifts.

**Tests.** `TestChangesOfLimitsMakeACheckpointDue`.

**Cost.** More checkpoints while limits are added. Each new limit still takes time in proportion to the fleet.
