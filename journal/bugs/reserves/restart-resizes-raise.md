# A restart resized a percentage raise beyond the battery (tools-2)

**Found.** A model tester restarted all voters under a raise to 70%. A battery of 400 kWh, registered with 600 kWh, got a
reserve of 420 kWh.

**Cause.** Only statuses give the installed capacity. Before the first, the leader used the registered one.

**Fix.** A raise moves no floor of a site without a status. The floor follows within a second of the first one.

**Test.** `TestRestartKeepsARaiseWithinTheInstalledCapacity`.

**Fixed later.** [The percentage of an offline site](percentage-of-offline-site.md).
