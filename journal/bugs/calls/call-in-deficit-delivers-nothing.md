# A call in a reserve deficit delivered nothing (ops6-5, ops6-4)

**Found.** A model tester failed one of four batteries. A call of 133 kWh then got 0 W beside 1,521 callable kWh. After a
restore in mid-call, the energy that the call had delivered was such a deficit.

**Cause.** The ledger refused every release below the commitment, so a call first paid off the deficit.

**Fix.** The ledger keeps the deficit that a call finds, and permits releases that do not increase it. That allowance falls
as shares cover the deficit. The status still shows the deficit, and shares leave the call its energy (core6-5).

**Failed attempt.** The allowance at first outlasted the deficit, so a later release broke a commitment that was met
(`minute` seed 2043, `TestLateReleaseCausesNoNewDeficit`). It now ends with the deficit, and the first release includes sites
that charge for a grant. If that release lacks more than the deficit, as with silent sites, the call still loses the deficit.

**Test.** `TestCallsInADeficitAreDeliveredAndLeaveItUnchanged`. The scripts deliver 800 of 800 kW and 900 of 900 kW.

**Cost.** One field of the ledger, from cluster version 4. Two rules stay as they were: energy that is lost during a call
is replaced from the call's (D1), and a restored fleet charges for its saved shares until `commitment set`.
