# A refused limit blocked the other direction

An independent tester (a model) retired the site of the discharge mapping. The charge limit of another scope was then never saved, and each poll added an audit record.

**Cause.** One loop saved both directions, and returned at the first refusal.

**Fix.** Each direction is saved by itself, and the alarm names every failure. An unchanged refused limit is repeated once a minute.

**Test.** `TestRefusedDirectionDoesNotBlockTheOther` failed without the fix.
