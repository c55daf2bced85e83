# A slow register that is published late lost its last update

ID: clients6

- **Found by:** a model tester, by reading. Real processes confirm it as a regression of
  [site-4](../sites/register-dip-adds-energy.md).
- **Symptom:** 2,478 of 4,224 Wh, with one value a minute that is 25 s old.
- **Cause:** At each update the balance kept only the energy of the last sample, so the next update was unexplained.
- **Fix:** It keeps what the update lacks, up to the energy since the previous one.
- **Test:** `TestSlowRegisterThatIsPublishedLateLosesNoEnergy`.
- **Rerun:** The same case counts 4,227 of 4,227 Wh.
- **Rejected or left:** Without that bound, commanded but undelivered energy would add up and admit any spike.
- **Cost:** 16 bytes in the checkpoint. A spike within one interval's undelivered energy counts.
