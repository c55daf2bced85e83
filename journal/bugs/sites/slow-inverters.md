# Inverters that ramp slowly delay an order (open)

ID: a-m-31

- **Found by** [a run with ramps of 5 to 20% a second](../../measured-power.md#where-to-close-the-loop), 8.8 s off target.
- **Cause.** A status does not state its inverter's ramp, so dispatch cannot prefer fast ones.
- **Failed attempt.** The leader held a site that lagged its acknowledged setpoint at its measured power, and gave the rest
  to the others. That helps beside a fast inverter, but moves power back and forth among slow ones:

  | Ramps, in % a second | Off the order before | With the attempt |
  | --- | --- | --- |
  | 5, 100 | 9.7 s | 1.5 s |
  | 20, 20, 20, 20 | 2.5 s | 6.5 s |
  | 10, 10, 10, 10 | 5.0 s | 15.7 s |

  A fix needs each site's ramp in the protocol, and a second division of each step.
- **Test.** `TestKnownIssueSlowInvertersDelayAnOrderThatFastOnesCouldMeet` is expected to fail.
