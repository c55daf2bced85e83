# A hedged request left audit records with an unknown outcome

ID: fixes10b-5

- **Found by:** a model tester of the recovery and audit fixes.
- **Cause:** Each node recorded the attempt that the client had cancelled.
- **Fix:** Such an attempt has no record of its own, because the leader records it if it is saved. A leadership transfer,
  which no log records, keeps one.
- **Test:** `TestAttemptThatItsClientCancelledHasNoRecordOfItsOwn`.
- **Cost:** An abandoned request that was never saved has no record.
