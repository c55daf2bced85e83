# An inverter that starts slowly delivered nothing and lost its share

ID: site-1

- **Found by:** a model tester, on real processes.
- **Symptom:** With 6 s from standby to power, the site stayed at 0 W and confirmed no share.
- **Cause:** 4 s at zero power became a limit of zero, at which no setpoint and so no probe was sent.
- **Fix:** An inverter that states SLEEPING, STANDBY or STARTING has 2 minutes. A direction with a limit of zero is
  probed at 3% of rated power without a setpoint, within the lease and the meter limits.
- **Test:** `TestStartingInverterKeepsItsShareAndItsOrder`, `TestRecoveryFromZeroPowerIsNoticedWithoutASetpoint`.
- **Rerun:** `inverter-start-delay-blocks-power` passes.
- **Rejected or left:** The first version judged the whole wait at the first RUNNING sample. A mutation of the probe
  showed that.
- **Cost:** An inverter that stays in standby keeps its share for 2 minutes. A recovered one runs at 3% for up to 2 s.
