# A register that counts whole kWh was settled twice

ID: fixes11-5

- **Found by:** a model tester. It is a regression of [clients9-2](slow-register-settles-zero.md).
- **Symptom:** Two orders of 846 Wh, over 15 minutes apart, got 850 and 1,623 ± 295 Wh.
- **Cause:** The remainder below 1 kWh counted as a lag for the first order. The second order's search began after that
  power, with a lag of 0, so it got the whole increment.
- **Fix:** The lag starts at the part of the first update that the measured power does not explain. That part is kept
  below the resolution that the updates show, at most 1 kWh, so a fine register keeps its metered energy.
- **Fixed later:** A period whose first increment came over 15 to 20 minutes after its start still gained the remainder.
  The totals now locate that increment. What neither the lag in the first interval nor the power samples since explain
  is subtracted from it. That needs cluster version 4, and the readings of both intervals.
- **Rejected, not tried:** Estimating the remainder in every interval's window would move it into the idle interval
  whose window first holds the update.
- **Tests:** `TestRemainderOfACoarseRegisterIsSettledOnce`, `TestRemainderBeforeALongIdleStartIsSettledOnce`.
- **Cost:** Not measured. A slow register's loaded readings are scanned again, and a late increment decodes two more windows.
