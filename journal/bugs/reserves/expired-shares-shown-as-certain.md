# Shares that a blackout may have released were shown as certain (a-m 7, n-z 5)

ID: a-m-7

**Found.** A review of the journal. With a blackout behind a cut and further losses, the true reserve was 4.8% short and
the standby report said `met`.

**Cause.** The enforced total includes expired sites. The center cannot tell a cut from a blackout with a cut, so it
cannot know whether they hold their shares.

**Fix.** Whenever the unexpired sites do not cover the commitment, the alarm `reserve_uncertain` is raised, and the
standby report and the console say `uncertain`. The status names the expired part. Expiry, at 35 s, precedes a site's
release at 50 s, and already makes the allocator replace the share.

**Test.** `TestCommitmentThatRestsOnExpiredSitesIsUncertain`. The original scenario was not kept.

**Cost.** A new status and a new field in the standby report.
