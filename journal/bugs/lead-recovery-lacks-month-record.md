# A forced recovery kept a closed month whose record it lacked

Suspected by a model tester, and confirmed by reading; it was not run on real processes. The survivor's telemetry log can
be behind its control log. The month's reports then fail as unreadable, and it cannot be closed again.

A recovery now reopens such a month and says so. `TestClosedMonthWithoutItsRecordIsReopened` shows it. Cost: the figures
of that month are computed again, and can differ from the lost record.
