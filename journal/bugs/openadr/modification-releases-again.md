# Each modification of a running event released its energy again

ID: connect-1

A model tester of the OpenADR client found that three extensions of a call of 200 kWh by 1 s released 659 kWh, and left
no contingency.

**Cause.** The client ended the call in one entry and placed its successor in the next. In between, the contingency's
shares restored the commitment, and the successor released everything again.

**Fix.** `CallRequest.Replaces` ends a call and starts its successor in one entry. The successor takes over the released
energy that was not delivered, and spends only what it needs beyond that.

**Considered and dropped.** Amending the call in place. Its energy is power times duration everywhere, which a change of
power breaks.

**Test.** `TestModifiedCallKeepsItsReleasedEnergy`. It failed without the fix.

**Cost.** A new field, from cluster version 4.
