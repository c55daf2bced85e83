# An accepted step ended or prolonged the doubt about a silent site

Found by a code review (a model). The site's range of power shrank to a sixth after a step of an hour.

The list of shifted times lacked it. It is now shifted, and a test requires a rule for every saved time. Shown by
`TestClockStepKeepsTheEndOfADoubt` and `TestEverySavedTimeHasARuleForAClockStep`.

Cost: none.
