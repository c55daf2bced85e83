# No site makes up for an inverter that runs under local control (open)

ID: fixes18c-1

- **Found by:** a model tester.
- **Symptom:** One of two inverters charged at 120 kW under local control. For an order of 100 kW the other discharged
  at 100 kW, so the fleet imported 20 kW. A call delivered at most 16 of 556 Wh.
- **Cause:** A site with a fault in `FaultsWithoutPower` offers the range zero, and dispatch counts it by that range,
  not by its measured power.
- **Failed attempt:** Dispatch counted a site whose only such fault is `stopped` at its measured power, from 2% of its
  rating, and sent it the setpoint zero. On real processes the order then had 99.4 kW and the call 579 Wh. But `stopped`
  also means switched off, and the measured power is then out of date. The power of an inverter that was switched off,
  and that refreshes `W` every 8 s, was replaced after 10.0 s in place of 2.0 s (one run each). With a refresh every
  second it took 1.9 to 2.7 s in place of 0.7 to 1.9 s (three runs each). That is the more common fault, so the attempt
  was discarded.
- **Not tried:** A separate fault for local control, which needs a change of the controller and the protocol. The energy
  that the other sites then spend must also enter a call's release and the plans for sales.
- **Test:** `TestKnownIssueNoSiteCompensatesAnInverterUnderLocalControl`, which is expected to fail.
