package runner_test

import (
	"fmt"
	"time"
)

// measureMaintenance times maintenance and temporary raises. Moving a share and ending a raise take several rounds.
func measureMaintenance(r *timingRun) {
	now := r.target.NewCalendar().ReadWall()
	raise := fmt.Sprintf("reserve raise 32%% --ready-by %s --until %s",
		now.Add(12*time.Hour).Format(time.RFC3339), now.Add(36*time.Hour).Format(time.RFC3339))
	for range timingRepetitionCount {
		r.measureCommand("`reserve raise 32%` for the fleet", raise, savedPattern)
	}
	r.measureRepeatedly("reserve list-raises", fmt.Sprint(" ", r.siteCount, " "))
	r.measureRepeatedly("sites edit north-10$N --capacity 100MWh", savedPattern)
	r.measureRepeatedly("sites set-service north-10$N out", savedPattern)
	r.measureRepeatedly("sites set-service north-10$N in", enforcedPattern)
	r.measureRepeatedly("reserve end-raise $N", savedPattern)
}
