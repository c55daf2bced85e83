# A move or a reused name ended a limit

Found by an independent tester (a model). A mistyped `groups set`, or `limits set` with another scope, took a battery
from 50 to 250 kW.

Nothing compared the change with the stops and limits in force. The state machine now refuses it without `free_sites`.
Shown by `TestChangeThatFreesASiteNeedsThatIntent`.

Cost: programs that make such changes must add that field.
