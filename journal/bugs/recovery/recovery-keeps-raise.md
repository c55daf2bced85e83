# A recovery adopted a temporary raise as the regular reserve

ID: a-m-27

- **Found by:** a model's review (a-m 27), and reproduced on real processes. The raise never ended.
- **Cause:** A site reported only the sum of its reserves, which looks the same as a lost `reserve set`. For the same
  reason, a regular reserve that was set during a saved raise was lost.
- **Fix:** From cluster version 4, a raised site's floors carry its regular reserve and the raise's end, and the site
  reports them back. The recovery keeps the sum until that end, and then releases it like any ended raise.
- **Rejected:** Taking every level below a saved target as temporary brings back ops-2. Releasing a lost raise at
  `commitment set` would end it early.
- **Tests:** `TestRaiseThatTheBackupLacksEnds`, `TestRecoveryKeepsARegularReserveThatWasSetDuringARaise`,
  `TestRaiseThatReachedItsTargetAfterTheBackupEnds`.
- **Cost:** Two fields in an envelope during a raise. A controller of an earlier release does not report them, and keeps
  the higher reserve.
