# A recovery ended trades at the workstation's clock

Found by a model tester (tools-8). With the workstation 10 minutes ahead, a cancelled order took later orders' energy.

The offline command passed its own clock to `StartEpoch`. It now only sets `AwaitsTradeCancellation`. The new leader plans
nothing but one entry, which cancels the trades at calendar time. `TestRecoveryCancelsOrdersAtCalendarTimeAndKeepsCalls`
shows it, and the tester's script passes. Ending them at the data's newest time was rejected, because the sites follow an
order until their leases end.

Cost: one snapshot field and one more entry. A recovered cluster starts at the command's cluster version.
