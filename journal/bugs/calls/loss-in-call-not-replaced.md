# A loss during a call was not replaced beside an expired site

ID: fixes8-1

A model tester of the fixes found the enforced reserve at 783 of 840 kWh.

**Cause.** The fix of ops6-5 credited expired shares twice, in `CallDeficit` and in `Enforced`.

**Fix.** The permitted deficit is compared with the confirmed reserve.

**Test.** `TestLostShareIsReplacedDuringACallBesideAnExpiredSite` failed without the fix.

**Cost.** None was measured.
