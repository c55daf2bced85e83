# Which sites may run in a scope

Stops covered arriving sites, limits covered departed and retired ones, and moves had two rules for offline parts. Testers
found a stop or a limit `enforced` beside a running battery in each gap. `fleet.State.GetPresence` now gives the reason for
which a site may be in a scope, `MayHavePower` says whether it can run, and `BoundSetpointEnd` until when it trades.
The options below were compared by reasoning, and not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Does a saved stop explain one that a site reports after a recovery? | Never. The operator resumes both. | Comparing versions: each renewal has a new one, so it would hold for 5 s, and a second stop changes no envelope. |
| Does a stop block a departed site? | No, it lists it. The first envelope that reaches the site ends its departure. | Blocking it, which would stop a battery of another feeder for a moment. |
| What does an arriving site count in a limit? | What it will count after the move. | Its rated power, which would starve a feeder at each move between two limits. Only a `pending` state, which would leave the limit exceeded for up to 4 h. |
| How long is a retired site listed? | Until its release, unless it had confirmed being out of service. | Until its setpoints end, because it shaves peaks for good. |
| What does a lost site count? | It keeps limits `pending`, and takes no allowance. | Any number, because none bounds it. |
| Where is the intent to free sites checked? | In `Apply`, so that a stop cannot pass between the check and the move. | In the API. |
| What voids a verdict in flight? | A counter of its own, for three verdicts in a row. | `ScheduleBook.Revision`: each change of a reserve would outdate the reservation, and a stream of them would starve admission. |

An accepted clock step used to reach the leader's time one entry before it reached the saved times. Checking that in the
offline planner would have left every other planner exposed, so the leader plans nothing in between.
