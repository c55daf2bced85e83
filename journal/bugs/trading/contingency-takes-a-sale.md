# A raised reserve takes a sale's charge without a warning (fixes18a-7, fixes19a-4 and 5, fixed)

- **Found by** a model tester. `reserve set` named no sale, but a sale of 60 kW in another region then averaged 23 kW.
- **Cause.** The displaced share was replaced from sold charge to keep the contingency. The answer's forecast replaces it only for
  the commitment.
- **Fix.** That replacement is deleted. It was needed only while a floor [waited for the contingency](../reserves/order-makes-a-raise-late.md)
  without a timeout.
- **Cost.** Beside a sale, the floor stays pending for 30 s, and then uses the contingency.
- **Test.** `TestShareThatAFloorDisplacesTakesSoldChargeOnlyForTheCommitment`. The tester's script gets 60 kW on real processes.
