# A partial release turned a deficit into a shortfall or a refill

**Found.** A model found it while it fixed ops6-5. On real processes, with 5 of 20 batteries failed and 10 sites silent for the
first 5 s of a call, that call got 1.05 of 1.33 MWh. It now gets 1.33 MWh. A test also reproduced a second effect: a call for
more than the held reserve made the deficit a refill, which waits for orders.

**Cause.** The first entry lowered the commitment by the whole call, however little it released. The remaining shares then met
the commitment, and no later release may break a commitment that is met (P2).

**Fix.** In a deficit, a call lowers the commitment only by what each entry releases, so the deficit stays as it was.
`Call.Unspent` holds the rest. The leader marks the first entry, so stored entries replay as before.

**Rejected.** Keeping the allowance after the deficit had ended broke P2 (ops6-5). Limiting the call to the enforced reserve
would make it short for good after a brief deficit, such as that of a restarted controller.

**Tests.** `TestCallInADeficitIsDeliveredIfSitesWereSilentAtItsStart`, `TestCallBeyondTheHeldReserveLeavesTheDeficitUnchanged`.
The simulation's check of E7 now accepts those steps, each with evidence and together up to the call's energy. A review
narrowed that: a step may not exceed its entry's release, or follow the call's end
(`TestCheckLetsACallInADeficitSpendOnlyItsReleasesWhileItIsActive`).

**Cost.** One field of a call and one of its entry.

**A wrong guess.** A commitment that is lowered during a call in a deficit was suspected to leave `PendingReturn` too high.
`ActivateCommitment` limits it to the new commitment in the same entry, and
`TestCommitmentThatIsLoweredDuringACallInADeficitIncreasesNoDeficit` found no error at 20, 50 or 80%.
