# A refill counted the power of sites that can hold no share (trading-20)

**Found.** A model tester set an export limit of 0 at five of six sites. The refill began too late and missed a feasible
deadline.

**Cause.** The charging time came from the power of every counted site.

**Fix.** Each site contributes only until its share reaches its limit.

**Test.** `TestRefillTimeCountsOnlySitesThatCanHoldAShare`. The script has 1,200 Wh at the deadline.

**Cost.** A search over the fleet when the last call ends. Cluster version 4.
