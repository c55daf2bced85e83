# A forced recovery kept a closed month whose record it lacked

Found by a model tester (ops2-1), and reproduced on real processes. The survivor's telemetry log can
be behind its control log. The month's reports then fail as unreadable, and it cannot be closed again.

A recovery now reopens such a month and says so. `TestClosedMonthWithoutItsRecordIsReopened` shows it. Cost: the figures
of that month are computed again, and can differ from the lost record.
