# Two controllers on one inverter counted a blackout's energy twice

ID: n-z-23

- **Found by:** a model developer, by reasoning. Real processes confirmed it.
- **Symptom:** 6,724 Wh were stored for 3,390 Wh.
- **Cause:** A conflict stops setpoints, but backup needs none, and both controllers reported the registers.
- **Fix:** They elect one through the timer of their zero setpoints. The controller that reads the other's next timer
  becomes secondary, says so with timers of 6 to 8 s, and flags its registers as invalid. It starts a meter epoch 30 s
  after the other's last write.
- **Test:** `TestTwoHostsOnOneInverterCountTheEnergyOfABlackoutOnce` was the expected failure.
- **Failed attempt:** At first the newcomer could win, which moved a running site's energy to the misconfigured one. A
  controller now waits in proportion to its uptime (`TestOlderOfTwoHostsReportsTheEnergy`).
- **Rejected or left:** Flagging the registers in every conflict would lose the energy beside a client that is no
  controller. The seconds until the election still count twice, and so does a blackout in which the second controller
  starts at an inverter that refuses writes (reasoned only).
  A model tester measured 3 to 6 s on real processes, and `TestKnownIssueHostThatStartsInASharedBlackoutCountsEnergyTwice` shows it.
- **Failed attempt for those seconds:** A controller flagged its registers as invalid while the battery discharged in its first
  10 s. That passed the known issue's test. But an only controller that started in a blackout then counted 1,917 of 2,487 Wh,
  and five tests of controllers that start alone failed. Before the election, a new controller cannot tell that it is not alone.
- **Cost:** If the reporting controller stops during a blackout, the rest of its energy is missed if the
  inverter refuses writes. Otherwise [the other takes over](takeover-misses-or-repeats-energy.md).
