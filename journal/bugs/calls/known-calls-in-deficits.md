# A battery that fails during a call is replaced from the call's energy (open)

**Found.** A model found it while it fixed ops6-5, with [silent sites in a deficit](call-ends-a-deficit.md) and
[a restore during a call](../recovery/restore-during-a-call.md), which are fixed.

**Why no fix is possible.** Without a contingency or free charge, the fleet then holds less than the remaining commitment and
the call together. Charging would take from the call's power, so one of them lacks the lost share, and D1 ranks the commitment first.

**Failed attempt.** Leaving the call its energy cut its shortfall from 26 to 7 kWh. The reserve then stayed 20 kWh below the
commitment during the call, and `TestLostShareIsReplacedDuringACall` failed.

**Test.** `TestKnownIssueFailedBatteryIsReplacedFromTheEnergyOfACall`. With the default contingency, that call lacks under 0.1 kWh.
