# Opposite schedules were credited in full under a later limit

- **Found:** By a developer (a model), as the rest of [an earlier fix](bought-back-sale-under-limit-is-short.md). aedc7887 has it too.
- **How it showed:** A group sold and bought 180 kW, and was then limited to 18 kW. Both schedules got their whole energy, without an alarm.
- **Cause:** Admission accepts schedules by their sum, so the reach alone cannot tell a later loss from a trader who has sold and bought back several times.
- **Fix:** Schedules, limits and stops already have the time of their newest change. If a limit or a stop that binds the scope is newer than all its running schedules,
  the sales and the purchases each get the present reach, plus what they exceeded the scope's power by at their admission. That power is the rating under the older limits around the scope.
- **Not chosen:** Clamping the partial sums in the order of submission, because an amendment breaks that order. Saving the reach with each schedule, because a limit's steps make it a timetable.
- **Test:** `TestOppositeSchedulesCancelOnlyWhatALaterLimitLeaves`, `TestOppositeSchedulesLoseOnlyWhatALaterChangeTakes` and `TestOppositeSchedulesCancelEachOtherOnlyIfTheirScopeCanRun`.
- **Cost:** A replaced limit counts as new, and an older stop or inner limit is then attributed to the newer change. The loss is still only power that the batteries could not deliver.
  A schedule or an amendment that is accepted after the limit restores the full credit, as for a sale that is bought back.
