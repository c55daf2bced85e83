# A blackout that no sample showed was sold (partly open)

ID: fixes18b-1

- **Found by:** a model tester, on real processes.
- **Symptom:** All 1,000 Wh of a blackout were sold if the controller was down or paused throughout, or in a Modbus cut at an
  inverter with a charge in whole percent.
- **Cause:** [The check for a missed island](modbus-cut-sells-blackout.md) ran only after a cut, and needs a fall of the charge.
- **Fix:** It also runs after over 4 s without a sample, and at a boot that continues its meter epoch. That boot allows 4 s more
  of rated power, for a command after its checkpoint.
- **Tests:** `TestBlackoutWithinAPauseOrARestartIsFlagged` failed without the fix. `TestSaleBeforeAPauseOrARestartIsNoBlackout`.
- **Rerun:** The restarted site sells 0 Wh, not 995 Wh. So does the paused one, which sold 997 Wh in one of two runs before.
- **Cost:** A discharge that another client commands in such a time counts for an island. So does a sale that began under
  `meter_invalid` in the 30 s before a restart, because only valid readings are checkpoints.
- **Failed attempt:** Adding the charge's measurement error to its fall flagged the blackout at a coarse charge. At the default
  `soc_error_percent` it also flagged a rise of the register alone, so a late update of a sale could be taken for an island.
- **Left:** The coarse charge (`TestKnownIssueBlackoutWithinAnOutageIsNotFlaggedIfTheChargeHidesIt`). The check does not run
  after a time with `power_unknown`.
