# Carried energy never returned to the commitment

ID: fixes4-7

A model tester of the fixes found that an order sold 893 kWh that a short event had carried for a call that was then
cancelled.

**Cause.** The fix of clients3-12 returned carried energy only when its carrier ended early.

**Fix.** It also returns when a following call is cancelled, and when the carrier completes without one.

**Test.** `TestCarriedEnergyReturnsWithoutAFollowingCall` failed without the fix.

**Cost.** A modification of the following call lost its energy, until [that was fixed](second-modification.md).
