# An overloaded center did not show its alarms

- **Found:** In runs of 250,000 real sites, `zephra status` took 8 s or was refused while `center_behind` was open.
- **Cause:** All reads shared one queue of 10 a second, which 200 reads of single sites a second kept full.
- **Fix:** The alarms and the fleet's status each have a queue of their own.
- **Test:** `TestAlarmsAndStatusDoNotWaitBehindOtherReads`.
- **Cost:** An overloaded node passes up to 30 reads a second, and not 10. Reads of the whole fleet still share their passes.
