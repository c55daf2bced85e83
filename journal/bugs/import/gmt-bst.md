# `GMT/BST` was read as UTC

ID: inputs-21

A model tester of the file imports found that every British summer price was an hour late.

**Cause.** Any name with `gmt` was UTC.

**Fix.** `parseStatedZone` tells a fixed offset from the name of a zone with clock changes.

**Test.** `TestPriceTimesFollowTheOptions` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
