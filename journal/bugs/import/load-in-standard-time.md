# A load in standard time was billed an hour early all summer

ID: inputs-11

A model tester of the file imports found that a year without clock changes gave a bill of 138,200 in place of 234,200.

**Cause.** When the clock changes did not fit, the reader dropped the error and took the times for daylight saving time.

**Fix.** A value in the skipped hour is refused, and `--load-clock` says which of the two meanings applies. A file whose
skipped hour is empty or zero shows its meaning, and gets a note.

**Test.** `TestLoadWithoutClockChangesNeedsItsClock` failed without the fix. The tester's script and its control pass.

**Cost.** Such files need a new flag.
