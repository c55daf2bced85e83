# An export limit took the release of a short call (core12-2)

**Found.** A model tester lowered export limits during a call. The change was saved, and the call lacked up to half of its energy.

**Cause.** The check asked whether the site could export its release within the contract's call duration, not within the call.

**Fix.** It also uses the time in which the active calls deliver their release (cluster version 5).

**Test.** `TestExportLimitMustLeaveTheReleaseDeliverableWithinTheCall`.

**Cost.** Such a limit needs a contact check, and without a contingency it is refused until the calls have ended.
