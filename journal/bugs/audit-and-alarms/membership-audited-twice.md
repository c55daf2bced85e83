# One change of membership had two audit records when the leader restarted

ID: ops12-8

- **Found by:** a model tester, on real processes, within 7 rounds.
- **Cause:** Only one leader's memory identified a repetition, and the record's key was random.
- **Fix:** The key derives from the token, the operation and the body. A leader looks for such a record of the last minute,
  and replaces it.
- **Test:** `TestMembershipChangeIsAuditedOnceAcrossLeaders` failed without the fix. The tester's script then found one
  record for each of 80 changes, in one run.
- **Limit, by reading:** A deposed leader's write that commits after that search still leaves a second record.
- **Cost:** One read of a minute of the audit log for each change of membership.
