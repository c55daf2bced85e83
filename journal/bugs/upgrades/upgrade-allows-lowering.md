# During an upgrade, an export limit took the reserve below the commitment (tools-3)

**Found.** A model tester upgraded five voters of b11ac84, of which one stayed down, and set export limits to 0.

**Cause.** Below cluster version 3, replicas must apply the old rules, which lack the check. The API did not refuse in
their place.

**Fix.** `State.CheckDuringUpgrade` refuses each change whose check awaits a version: such terms and a new accounting
mode before version 3, and a shorter call duration or a retirement that the contingency needs before version 4.

**Test.** `TestLoweringIsRefusedWhileItsCheckAwaitsAnUpgrade`. The script passes.

**Cost.** Those changes wait until every voter is upgraded.
