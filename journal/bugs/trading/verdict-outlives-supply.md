# A verdict in flight outlived a higher reserve or a retirement

Found by a code review (a model). A schedule was saved on the earlier supply.

Only claims, stops and limits voided a verdict. Changes of floors, settings, terms and sites now do, at most three times
in a row, so that a stream of them starves no schedule. Shown by `TestVerdictInFlightIsVoidAfterAChangeOfTheSupply` and
`TestSteadyReserveChangesDelayNoScheduleForever`.

Cost: up to three more admissions for one request.
