# Three ways in which a call yields to the reserve (open)

A model found these while it fixed ops6-5. Each now has a test that is expected to fail.

**A battery fails during a call.** Without a contingency or free charge, the fleet holds less than the commitment and the
call together, and D1 ranks the commitment first. `TestKnownIssueFailedBatteryIsReplacedFromTheEnergyOfACall`.

**Sites are silent at the start of a call in a deficit.** Their shares then meet the lowered commitment, and a later release
may not break it. Keeping the allowance was tried, and broke P2 (ops6-5).
`TestKnownIssueCallInADeficitLacksItIfSitesWereSilentAtItsStart`.

**A restore during a call** is [fixed](restore-during-a-call.md).
