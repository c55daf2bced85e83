# Two voters remained, and every membership command was refused

ID: members-4

- **Found by** a model tester, who killed the new machine between the removal of a dead voter and its own promotion.
- **Cause.** A cancellation would leave two voters, and everything else counted as a second change.
- **Fix.** A joining node can be replaced. The refusal of the cancellation says so.
- **Test.** `TestCommandsDuringReplacement`. The reproduction passes, but since
  [core-3](cancelled-replacement-diverges.md) its kill may come before the removal.
- **Cost.** None.
