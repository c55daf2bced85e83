# In a split, a raise of the regular reserve was refused as a lowering

ID: core9-6

- **Found by:** a model tester.
- **Symptom:** After a temporary raise to 300 kWh had ended in a split, a change from 100 to 150 kWh got 409 `split`.
- **Cause:** The same change also dropped the ended raise.
- **Fix:** From cluster version 4, a regular reserve that does not fall leaves that to the leader's ordinary
  release. The first fix missed an unchanged one, as a second tester found.
- **Test:** `TestRegularReserveRisesInASplitUnderAnEndedRaise`.
- **Cost:** None.
