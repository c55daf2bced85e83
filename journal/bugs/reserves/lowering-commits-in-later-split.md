# A lowering was committed 40 s into a split (core-5)

**Found.** A model tester stopped both followers during a lowering's contact check, cut off a region, and restarted one
follower 40 s later.

**Cause.** E5 asks for a majority as evidence, but the leader relied on its role, which lasts for an election timeout
without one. The entry stayed in its log, and a later term committed it.

**Fix.** A result with evidence waits until the leader has applied an entry within the last 25 ms, and proposes an empty
one if needed. That covers requests, shares, calls and the ends of raises.

**Test.** `TestLeaderWithoutAMajorityProposesNoLowering`. The script passes. The changed timing made seed 68 meet an
older fault: a recharge was ramped down although the same request started larger ones
(`TestRechargeEndsWithoutARampIfItsRequestStartsLargerOnes`).

**Cost.** At most one more commit for each lowering, including a call's release.

**What remains.** If the majority is lost within that one commit, the entry can still be committed later. A new leader
cannot tell it from one that was reported as saved, which P3 forbids it to drop. A confirming second entry only moves
the doubt to that entry.
