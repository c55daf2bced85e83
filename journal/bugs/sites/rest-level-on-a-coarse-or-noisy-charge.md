# The exact rest level misbehaved with a coarse or noisy state of charge

- **Found by** an independent tester (a model), on real processes. [The fix of the rest level](inverters-withhold-called-reserve.md) caused all three.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restart without contact, a lost step of 1% was replaced with 12 kWh at rated power. | The recharge ran on to a rest level that only set its threshold. | Without a floor, the earlier levels apply again. | `TestRestartWithoutContactReplacesOnlyALostStep` |
| Within the last step, the inverter switched between rated power and zero every 2 s. | An unchanged reading near the level gave the shortest timeout, a timer of 1 s. | A timeout reaches the varying error beyond its level. | `TestCoarseChargeDoesNotInterruptTheLastStep` |
| With noise of 0.2%, a drained battery reversed 19 times in 90 s under an order. | The hysteresis had fallen to 0.13% of the capacity. | A drained battery starts no discharge until its floor falls, it charges for a setpoint, or it shows twice the error more. Meanwhile its status states its charge as the rest level. | `TestNoisyChargeStartsNoDischargeAtTheRestLevel` |

**Wrong guess.** I took all of `soc_error_percent` for a constant offset. It may vary, so only the recharge threshold still leaves it out.
**Cost.** A state of charge that sags under load ends a discharge early by that sag.
