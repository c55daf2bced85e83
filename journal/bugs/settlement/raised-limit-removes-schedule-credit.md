# Raising a limit took the credit of opposite schedules

- **Found by** an independent tester (a model), on real processes without a fault. 87322bf6 caused it.
- **How it showed.** A limit rose from 200 to 220 kW, or was saved again. Accepted opposite schedules lost 52 to 78% of their energy, in `complete` rows.
- **Cause.** `computeMaxScheduled` took each replacement for a new limit, so the whole limit counted as taken since their admission.
- **Fix.** A replacement that is nowhere lower keeps the time at which the limit was last lowered.
- **Test.** `TestOppositeSchedulesLoseNothingIfTheirLimitIsRaisedOrRepeated`.
- **Open.** A replacement that lowers a limit a little still counts as a new one, because the earlier value is not kept.
