# `--discard-telemetry` reported a delivered call as missed

ID: fixes10b-7

- **Found by:** a model tester of the recovery and audit fixes.
- **Cause:** The call was metered without its discarded readings.
- **Fix:** Such a call is not metered, and keeps the energy that its sites reported.
- **Test:** `TestCallWithDiscardedReadingsIsNotMetered`.
- **Cost:** None.
