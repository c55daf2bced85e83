# Two hosts on one inverter counted its energy twice

ID: n-z-23

- **Found by:** a model developer, by reasoning. Two real controllers confirm it.
- **Symptom:** Both controllers reported the inverter's registers under their own meter epochs, and both confirmed a
  share of the same charge.
- **Cause:** The locks that exclude a second controller cover one host. The second one's timer test raised `conflict`,
  but both then wrote equal points, so it ended after 30 s.
- **Fix:** During a conflict the timer of the zero setpoint differs from the inverter's present one (3, 4 or 5 s). Each
  controller thus keeps seeing the other, and neither offers power. After a minute both raise `shared_inverter` and
  confirm no share. The timer now [cycles outside a conflict too](second-controller-undetected.md).
- **Test:** `TestTwoHostsOnOneInverterStopItUntilOneEnds`.
- **Rejected or left:** Serial numbers at the center were not built: they can be empty or equal, so they could only
  warn, and they miss two hosts with one site ID. Energy that needs no setpoint was
  [fixed later](../settlement/blackout-counted-twice.md).
- **Cost:** A fault bit. A battery with two controllers stops, and does not recharge, until one ends.
