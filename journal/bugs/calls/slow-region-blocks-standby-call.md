# A slow region keeps a standby call from releasing any share (open)

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** One of four regions has a round trip of 2.4 s, without loss. Every site is leased, and the status shows no
  split, no obstacle and the whole commitment as callable. A call for a tenth of it gets 351 of 12,000 Wh. At 1.8 s it is met.
- **Cause (from the code):** `planRelease` starts a new contact check at each deadline, `probeTimeout` (2 s) after its probe,
  and an answer to an earlier probe does not count. The status and the forecast use `FindSplit`, which allows more time.
- **Test:** `tests/cases/slow-region-blocks-standby-call`.
