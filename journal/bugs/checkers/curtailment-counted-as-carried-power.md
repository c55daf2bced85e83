# The check of precision took a stated curtailment for carried power

- **Found by** `mixed` seed 1063: the report gave 0.99, and the check 0.64. The report was right, since every setpoint was the value plus the 32 kW left of the order.
- **Cause.** `measureUnneededCarry` compared the scope's power with its uncurtailed target. Beside a purchase of the fleet, the 504 kW that the order had lost looked like a charge that no trade needed.
- **Fix.** It subtracts the stated curtailment first, as the award's due power does. Power below that is still an error.
- **Test.** `TestStatedCurtailmentIsNoCarriedPower`.
