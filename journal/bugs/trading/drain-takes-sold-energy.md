# A drain takes the energy of an accepted sale (core12-8)

- **Found by** a model tester. Without a contingency, a site was taken out of service 10 s before a sale, which then got
  1,121 of 6,250 Wh. A temporary raise that was due in 18 minutes did the same.
- **Cause.** `increaseForCommitment` counted a draining site as empty, so the commitment seemed to need sold charge.
- **Fix.** A share that no floor needs yet covers the commitment until unsold charge replaces it (`GetRetainedShare`).
  Admission counts it likewise.
- **Cost.** A drain waits for that charge.
- **Test.** `TestDrainWaitsForChargeThatIsNotSold`. Both variants of the tester's script pass on real processes.
