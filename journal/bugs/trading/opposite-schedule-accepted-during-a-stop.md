# An opposite schedule is accepted during a stop

- **Found by** `market` seed 600207 at 8c6a65f9. Not run on real processes.
- **How it showed.** A purchase was accepted while the fleet was stopped, and settlement credited none of it.
- **Cause.** Admission judges the sum of a scope's schedules, and the purchase reduced the shortfall of earlier sales. Opposite schedules offset each other only while the batteries can run (G1).
- **Fix.** A new schedule with any power is refused if no site of its scope can run. An amendment still reduces a sale.
- **Test.** `TestOppositeScheduleIsRefusedDuringAStop`.
- **Left.** If only some of the sites are stopped or limited, an opposite schedule is still judged by the sum.
