# The regulation signal

**Problem.** A market sends a new value every 2 s. As orders, a day of values would be 43,200 order records, results and
audit records. They would push real orders out of the 10,000 that are kept within 6 hours, and each would end the
schedule beneath it.

| Option | Verdict |
| --- | --- |
| Keep the value in the leader's memory | Not built. The setpoints need a log entry anyway (L1), so it saves no time, and a failover would lose the value. |
| One saved value for each scope, in the same entry as its setpoints | Chosen. It takes the path of an order, and the state does not grow. |

No result is kept, so the idempotency key cannot reject a late retry. The sender's source and sequence do. The first
value of a run is audited. The expiry is a known change of target, so it is in every site's timetable: the signal returns
to zero at a cut-off site, and when the whole center is down. That costs a second split for each value, like an order
with a duration.

**Measured.** The first 3 minutes of PJM's RegD recording at 15 MW, on 300 very unequal site processes with 2% churn and
a 100 ms round trip, through a leader kill and a 60 s cut of 30% of the sites: the error energy was 0.11%, settling took
56 ms at the median, and the longest time off target was 0.07 s. One of 91 changes shows a settling time of 2.0 s, which
was not traced. This was one run.

The full case is `scenarios/regulation-signal.yaml` with 30 minutes of that recording at 200 MW: 4,000 processes, a leader
kill and a 120 s cut of 1,200 sites. In one run, on a machine with a load average of 30 to 100, the error energy was 0.10%
(the target is 0.5%). The 901 changes settled in 70 ms at the median, 98 ms at p99 and 119 ms at most. Nothing was excused.

**The checker** treats each value and each interval of a schedule as an order of its own source, and combines the
possible states of the sources. With schedules and signals among the actions, 1,500 single-fault seeds passed the
tracking check. With overlapping faults, and without standby calls, 12 of 400 seeds failed it, against 4 of 400 before.
Four of the 12 were read. In one, the intervals of a schedule that an order hid used up the three changes of a
timetable, so timetables now leave out a change without an effect. The others were not traced to a cause.
