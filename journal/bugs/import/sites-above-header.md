# Sites above the header were dropped

ID: tools-7

A model tester of the operator's tools found that a list of 40 sites, sorted together with its header, imported 10.

**Cause.** Every row above the header was a title.

**Fix.** A row above the header that has an ID, a region and a quantity fails the import.

**Test.** `TestErrorsNameRowAndColumn` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
