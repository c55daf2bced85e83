# A curtailed order cancels the allowance of an award

- **Found:** By an independent tester (a model), on real processes, without a fault. Under a limit of 400 kW, a group held 120 kW up and
  had an order of -100 kW that was curtailed to zero. The award's value of 120 kW got 20 kW, with a precision of 0.17, while
  another group's order got 380 kW. The same follows if the batteries are full, or if a limit blocks a purchase. aedc7887 has it too.
- **Cause:** `claimedScope.getOwnPower` nets the saved power of an opposite lower claim against the held power, but dispatch serves
  that claim curtailed.
- **Fix:** Beside an award, an opposite claim counts only as far as dispatch serves it. That covers the present interval. A scope with inner targets at first still netted
  the saved power. It now subtracts their curtailments (`TestCurtailedOrderLeavesTheAllowanceOfAnAwardAroundAnotherTrade`).
- **Test:** `TestCurtailedOrderLeavesTheAllowanceOfAnAward` and `tests/cases/curtailed-order-cancels-allowance-of-award`.
- **Cost:** An award that starts beside such an order gets this allowance after its start, and not ahead of it.
