# One `cluster replace` had several audit records

ID: ops9-3

- **Found by:** a model tester, with slow syncs, under which the client sends the request to further voters.
- **Cause:** The request has no idempotency key, and each successful repetition was recorded.
- **Fix:** A repetition of the leader's newest change of membership, by the same token, replaces that change's record.
  [A new leader does so too](membership-audited-twice.md).
- **Test:** `TestMembershipChangeIsAuditedOnceBeforeItsProposal`.
- **Cost:** None.
