package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// RatingTolerancePercent is the part of its rating up to which a node accepts a site's measurement.
	RatingTolerancePercent = 110
	// MinBackupTime, in which a full battery would run empty, bounds the power of an island. The building sets that
	// power, and an inverter's discharge or overload rating can be far above the rating for which it takes commands.
	MinBackupTime = 10 * time.Minute
)

// ComputeMaxMeasuredPower returns the highest power that a node accepts from an inverter that follows no command.
func ComputeMaxMeasuredPower(ratedPower units.Watts, capacity units.WattHours) units.Watts {
	return max(ratedPower, capacity.Over(MinBackupTime)) * RatingTolerancePercent / 100
}
