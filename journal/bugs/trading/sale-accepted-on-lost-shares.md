# A sale is accepted on charge that must replace a share (core12-7 and 9)

ID: core12-9

- **Found by** a model tester. Without a contingency, a sale that was accepted 10 s after a blackout or a failed battery was
  settled at -1,631 of 6,250 Wh. Others fell short after a higher client reserve, a shorter call duration or `stacked`.
- **Cause.** Admission counted the whole grant of each reachable site. The allocator counts only what the site holds and
  can keep, and places the rest on any charge.
- **Fix.** Admission takes the allocator's figure (`describeShare`, `GetCoverage`), and the pending call duration.
- **Cost.** Smaller offers during such a deficit. A site that has lost charge counts twice: it recharges, and is replaced.
- **Test.** `TestOfferLeavesTheChargeThatReplacesALostOrMisplacedShare`. A case for a sudden loss of charge passed without
  the fix in the model, and was dropped. All eight variants of the tester's scripts pass on real processes.
