# A poll replaced an operator's limit

- **Found:** By an independent tester (a model), on real processes. An operator lowered `openadr-discharge` to 40 kW,
  and the next poll restored the event's 200 kW.
- **Cause:** The client checked a limit's actor only before a removal.
- **Fix:** The client changes only a limit that it has saved itself, and takes the next free name otherwise. Refusing
  the name in the API would not protect a limit that is older than the mapping.
- **Test:** `TestOperatorsLimitWithTheClientsNameHoldsBesideTheUtilitys`,
  `tests/cases/openadr-overwrites-operator-limit`.
- **Cost:** An operator who replaces that limit replaces the utility's value until the next poll, and must later remove
  the own one.
