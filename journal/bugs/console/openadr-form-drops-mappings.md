# The OpenADR form deleted a mapping

ID: console-18

A model tester of the console found that saving the form deleted the second mapping of an action, which cancelled the
utility's call.

**Cause.** The form has one pair of fields for each action, and rebuilt all mappings from them.

**Fix.** The fields edit an action's first mapping, and the others are sent unchanged.

**Test.** `TestOpenADRFormKeepsTheSettingsThatItCannotEdit`, in a browser. It failed without the fix.

**Cost.** It cost nothing measurable.
