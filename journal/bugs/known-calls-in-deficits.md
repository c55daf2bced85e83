# Three ways in which a call yields to the reserve (open)

A model found these while it fixed ops6-5. Each now has a test that is expected to fail.

**A battery fails during a call.** Without a contingency or free charge, the fleet holds less than the commitment and the
call together, and D1 ranks the commitment first. `TestKnownIssueFailedBatteryIsReplacedFromTheEnergyOfACall`.

**Silent sites at the start of a call in a deficit** are [fixed](call-ends-a-deficit.md).

**A restore during a call** is [fixed](restore-during-a-call.md).
