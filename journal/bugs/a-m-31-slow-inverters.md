# Inverters that ramp slowly delay an order (open)

- **Found by** [a run with ramps of 5 to 20% a second](../measured-power.md#where-to-close-the-loop), 8.8 s off target.
- **Cause.** A status does not state its inverter's ramp, so dispatch cannot prefer fast ones.
- **Not attempted.** That needs a new field in the protocol, and a second division of each step.
- **Test.** `TestKnownIssueSlowInvertersDelayAnOrderThatFastOnesCouldMeet` is expected to fail.
