# A pending floor blocked a standby call (trading-1, ops-4, trading-12)

**Found.** Two model testers raised client reserves and then called standby energy. The call got 0 Wh and the fleet
imported power, while the status showed the commitment as callable. Under a pending change to `stacked`, the clients'
reserves were shown as callable.

**Cause.** The call left out every site with a pending base, and the status had its own definition of callable energy.
Including those sites is not enough: a site below its total floor charges, and a released share flows into the pending
part.

**Fix.** `View.GetCallableReserve` is the one definition. If the other sites cannot serve the calls and the recharges
together, the entry of the release also defers the pending floors (`escrow.Deferral`): envelopes carry the confirmed
client reserve and the active accounting until no call is active. This needs the evidence of any lowering. The saved
reserve never changes, and a maker's minimum is never deferred.

**Test.** `TestCallIsServedWhileClientReservesArePending`, `TestPendingStackedAccountingKeepsTheCallableEnergy`. The
three scripts pass: 400 kW, 2,052 of 2,000 Wh, and 2,200 Wh callable. The simulation found that the first version took
the pending gap for self-discharge, and released it too (seeds 32 and 227).

**Cost.** A raise waits for the calls that need its site. What a site has charged since its last saved acknowledgement
counts as pending again. One field in the log and in the ledger, from cluster version 4; before it, such shares are
shown as not callable.
