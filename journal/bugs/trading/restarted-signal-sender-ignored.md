# A restarted sender of a signal was ignored for good

- **Found:** By an independent tester (a model), on real processes. It numbered from 1 after 70 s. Each value was
  answered `saved`, and the fleet stayed at 0 W.
- **Cause:** The sequence of the present source never expired, unlike that of a replaced one.
- **Fix:** From cluster version 7 it expires after the same minute.
- **Test:** `TestSourceMayRestartItsSequenceAfterAMinuteFromVersion7`.
- **Cost:** None. A sender that restarts its numbers sooner is still ignored for the rest of that minute, because its
  values equal delayed ones. They are answered `superseded`, with the cause (`TestValueOfARestartedSequenceIsAnsweredAsSuperseded`).
  A refusal would fail programs that send values concurrently, and an order with a lower sequence is superseded too.
