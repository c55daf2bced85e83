# A recovery adopts a temporary raise as the regular reserve (partly open)

Found by a review (a-m 27). The raise then never ends.

A site reports only the sum of its reserves. If the data holds the raise and the site reports its target, the difference
is now temporary (`TestRaiseThatReachedItsTargetAfterTheBackupEnds`).

Open: if the data lacks the raise, or the site is between two of its steps, the report looks the same as a lost
`reserve set`, and the higher floor is kept. Taking every level below the target as temporary was rejected, because it
brings back ops-2. A fix needs envelopes that carry the raise and its end. `TestKnownIssueRaiseThatTheBackupLacksEnds` is expected
to fail.
