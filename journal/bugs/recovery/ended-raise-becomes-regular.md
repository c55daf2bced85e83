# A saved raise that ended during the outage became the regular reserve

ID: ops9-6

- **Found by:** a model tester, who restored a backup after the raise's `--until`.
- **Cause:** The recovery's first entry ended the raise, so no target explained the reserve that the site reported.
- **Fix:** That of [a-m 27](recovery-keeps-raise.md): the site reports the raise's end and its regular reserve.
- **Test:** `TestSavedRaiseThatEndedBeforeTheRecoveryIsReleased`.
- **Cost:** None beyond that fix.
