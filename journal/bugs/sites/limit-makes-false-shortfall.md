# An allowance turned a low gain into a shortfall

- **Found:** By an independent tester (a model), on real processes. An inverter at 97% of its setpoint stated a derating
  of 152 of 250 kW under a limit, and fell from 150 to 98 kW.
- **Cause:** The allowance cut off the trim, and the tracker took the failed trim for a limit of the device.
- **Fix:** At the allowance a trim of up to an eighth of the power needs no trial, and the site offers its allowance
  less that trim. The command stays within the allowance, because a shortfall can end at any time.
- **Test:** `TestLowGainUnderAnAllowanceIsNoShortfall`, `TestDeviceLimitBelowAnAllowanceIsAShortfall`.
- **Cost:** A real limit of the device within about 11% of the allowance raises no `shortfall` until the allowance
  rises.
