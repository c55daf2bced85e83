# A corrected setting ran an event again

ID: clients3

A model tester of the connectors found that a mistyped `program_id`, once corrected, repeated an event that starts on
receipt.

**Cause.** The event was forgotten at the first poll that lacked it.

**Fix.** A deleted event that starts on receipt keeps its time of receipt for a week. A new creation time makes it a new
event.

**Test.** `TestSavingTheSettingsAgainRepeatsNoCall` failed without the fix. The tester's script passes.

**Cost.** The saved events can grow by 256 KiB.
