# A call took an award's power while lower trades kept theirs

Found by an independent tester (a model). Under a limit, an award's group carried 150 kW of a call before and under a value of 150 kW, while other groups kept their trades.
During a call nothing bounds what an award's scope carries, and no trade of a sibling scope is curtailed for it.

It is open. A bound alone could cost the call, because the other sites would spend their released energy first, and the award's sites might then lack the power for the rest.
The plan must divide the call for that. `TestKnownIssueCallLandsFirstOnScopesWithoutAnAward` shows it.
