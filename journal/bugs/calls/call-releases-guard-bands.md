# A call released more than its energy beside deferred floors

ID: seed-107211

- **Found by** the deterministic simulation: `minute` seed 107211 broke P6 at 14a7bd13, by 0.9 s of the call's power.
  No release had the bug.
- **Cause.** A site that still charges for a pending floor is below the guard band of its deferred floor. The first
  release took that gap for self-discharge, and replaced it from the contingency.
- **Fix.** Such a site counts only with its stated self-discharge.
- **Test.** `TestGuardBandOfADeferredSiteIsNoSelfDischarge`.
- **Cost.** None. A later release still replaces what the call really lacks.
