# A call made up for charging that never happened, and the mutants' seeds lost their tracking check

ID: a-m-38

Found by `minute` seed 449 (a-m 38, n-z 39). A controller crashed while it charged, 4.6 s before a standby call. The center
counted its statement, and ran the call 8% above its power to make up for that, although the battery had stopped.

The registers of a site that was silent at a call's start were ignored, because they cannot tell the time before the call
from the call. But a site that leaves its statement stops, so the missing energy lies at the end of its silence. It is now
assigned there. With only this change, seed 449 of 3c86fe0 passes; on later code the seed had drifted.
`TestCallStopsCatchingUpForChargingThatTheMetersRefute` shows it. The mutants' seeds run with tracking again. No cost.
