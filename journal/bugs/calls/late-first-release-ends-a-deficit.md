# A late first release ended a small deficit, and the call ran dry (fixes13a-3)

**Found.** A model tester restored a backup during a call of 2 MW. The call got 0 W for its last 13 s.

**Cause.** A call that starts late spends only its remaining energy, which falls between the planning of the release and the time
of its entry. The ledger rejected the last lowering, but the commitment had already fallen for it. That ended a deficit below
one site's release, and no later release may break a commitment that is met (P2).

**Fix.** When the leader sets the entry's time, it removes the lowerings that no longer fit. The next round releases the rest.
Entries are applied as before.

**Test.** `TestLateFirstReleaseKeepsASmallDeficit`.

**Cost.** One site's release comes one round later.
