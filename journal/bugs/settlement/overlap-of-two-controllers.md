# The overlap of two controllers of one site is counted twice (open)

- **Found by:** a model developer, by reading. It is what [the election](blackout-counted-twice.md) leaves.
- **Symptom:** If the first controller ends before the election, both report up to 15 s of energy, each in a meter epoch of its own.
- **Cause:** Totals add up the epochs, because the same registers can also follow a reset.
- **Failed attempt:** A prototype took a reading for invalid if another boot's run of that interval covered its registers.
  That passes the expected failure, but only in its order of arrival:

  | Readings | True energy | Total |
  | --- | --- | --- |
  | The older controller's, then the newer one's | 3,800 Wh | 3,800 Wh |
  | The newer one's first | 3,800 Wh | 3,600 Wh |
  | Both as they are taken, which is the real order | 3,800 Wh | 5,000 Wh |
  | One controller that restarts after 30 s, at registers that have fallen back | 5,000 Wh | 3,800 Wh |

  Subtracting the overlap of whole runs would not depend on the order, but would still lose the energy of the last row. Only the
  times tell that row from the others, and a run keeps them to 5 minutes. A fix needs a new version of the telemetry log.
- **Test:** `TestKnownIssueOverlapOfTwoControllersIsCountedTwice`.
