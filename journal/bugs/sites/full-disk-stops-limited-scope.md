# One full disk took a limited scope to 0 W

- **Found:** By an independent tester (a model), on real processes. The site never confirmed its allowance, also after a
  restart with the marker already on disk, so it counted at its rated power.
- **Cause:** Each save replaced the marker by a file with text, which needs a data block.
- **Fix:** A marker is created in place without data, and an existing one is only synced. `out-of-service` gets its
  nonzero size from a hole. Earlier releases read both.
- **Test:** `TestMarkerNeedsNoDataBlock`, `TestRestartKeepsTheMarkerOfAnEarlierRelease`.
- **Cost:** The files no longer explain themselves. A disk that cannot create an empty file still confirms nothing,
  because a reboot would forget the limit.
