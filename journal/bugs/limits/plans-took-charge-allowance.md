# Plans took the allowance of charging for a sale or the commitment

**Found.** An independent tester (a model) found it on real processes. A sale that needed charging got 0 of 2,083 Wh. A plan without room under its demand limit held a whole limit at 0 W, so nothing charged for a commitment, and an order of -180 kW exceeded that demand limit although another site was idle.

**Cause.** Charging for a claim was in no tier, and a plan asked for its setpoint without regard to the demand limit.

**Fix.** A site's demand takes the steps of dispatch, and a trade uses power under the demand limits first ([allowance-ranks](../../allowance-ranks.md)).

**Tests.** `TestChargingForASaleGetsItsAllowanceBeforePlans`, `TestPlanWithoutRoomLeavesItsAllowanceToTheCommitment`, `TestOrderChargesUnderTheDemandLimitsOfALimitedScope`.

**Cost.** None known.
