# A pending commitment takes a region's sold charge when a raise ends (open)

- **Found by** `market` seed 1581 at 5f075854. A regional sale lacked 6,201 of its 8,558 Wh without a fault. An alarm named it
  from the end of the raise, 33 s before it fell short.
- **Wrong guess.** Bisection names ce123d9a, but that commit only changes which requests the seed draws. The scripted test also
  fails at 1a182a5c.
- **Cause**, from the trace and the code. `placePending` limits a site's part of a pending commitment to `ShareHeadroom`, which is
  the room beside a temporary raise. Admission sells the remaining charge for the time after the raise. The room returns with
  the raise's end, and the commitment, which outranks a sale (D1), takes that charge.
- **Test.** `TestKnownIssuePendingCommitmentTakesSoldChargeAfterARaise`: the sale is accepted, and gets about 4% of its energy.
  It was not run on real processes.
- **No fix was tried.** Admission would need the room that a site has after its raises. `placeDisplacedShares` would then have to
  leave that part out, or it would count it twice.
