# A restore reported a delivered call as missed

ID: ops9-4

- **Found by:** a model tester, with a backup from between the call's announcement and its start.
- **Cause:** The call's samples and readings were lost. Its energy was interpolated across the gap, and the shortfall
  ignored an uncertainty larger than the call.
- **Fix:** For time that no leader observed, only what the meters lack beyond their uncertainty is a shortfall.
- **Test:** `TestUnobservedCallIsShortOnlyBeyondItsUncertainty`.
- **Cost:** Such a call that really was short shows only its uncertainty.
