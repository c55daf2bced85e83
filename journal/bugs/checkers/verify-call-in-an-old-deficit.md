# The checker reported P2 for a call in an old deficit

**Found.** A model suspected it from the code, and a scripted history reproduced it: a battery failed, and a call came 70 s later.

**Cause.** The checker lowers the requirement when a call is sent, and the sites lower their shares later. In between, the
reserve seemed met, so the checker forgot the failed battery. The release then looked like a new deficit.

**Fix.** While a call that began in a deficit may run, the loss counts as replaced only if the reserve also covers that
call's energy. A release beyond the loss is still reported.

**Test.** `TestCallInAnOldDeficitMayLeaveItUnchanged` has both cases.

**Cost.** None.

**Review.** The fix excused too much: a battery that was replaced during the call stayed excused, so only P6 reported a new
deficit. The check now adds only the energy by which the shares have yet to fall: `TestCallInAnOldDeficitMayNotRestoreIt`.
