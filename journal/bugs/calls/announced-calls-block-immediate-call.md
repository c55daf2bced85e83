# 200 announced calls left no room for an emergency

Found by an independent tester (a model). All calls shared one limit, so an immediate call was refused.

From cluster version 7, a call that starts at once has 16 further slots.
`TestImmediateCallsFitBesideTheMostAnnouncedOnes` shows it. Cost: up to 216 open calls.
