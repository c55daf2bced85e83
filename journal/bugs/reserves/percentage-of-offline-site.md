# A percentage reserve of an offline site used its registered capacity

- **Found by:** a model's review of tools-2, and reproduced on real processes after a restart of all voters.
- **Cause:** Only statuses held the installed capacity, and they are not replicated.
- **Fix:** From cluster version 4, a renewal saves an installed capacity that is below the registered one.
- **Test:** `TestInstalledCapacityOfAnOfflineSiteSurvivesARestart`. It replaces an expected failure that sent a percentage
  to the state machine, which no client does: the command line resolves it with the capacity that the API shows.
- **Cost:** One field for each site, and a log item when it changes.
