# A site imported more than the utility's limit without an alarm

- **Found by** an independent tester (a model), on real processes. aedc7887 has it too.
- **How it showed.** A site imported 90 kW under a limit of 40 kW, because an export limit or its floor kept the battery from discharging. No alarm rose.
- **Cause.** `limit_exceeded` compared only the battery's power with the limit.
- **Fix.** `MeasureLimitExcess` also compares the metered import with a limit that bounds it. The floor and the export limit still come first.
- **Tests.** `TestMeteredImportAboveItsBoundIsAnExcessOfTheLimit`, and `tests/cases/openadr-import-excess-has-no-alarm`.
- **Cost.** None.
