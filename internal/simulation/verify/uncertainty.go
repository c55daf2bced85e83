package verify

import (
	"math"

	"zephra.example/zephra/internal/protocol/units"
)

// uncertainty is how far a true reserve total can be above or below its estimate because of clock error.
type uncertainty struct{ aboveWh, belowWh float64 }

// appendUncertainty appends the uncertainty of the site's changes, which are changes[firstIndex:]. A step
// may have happened up to clockError earlier or later, and so may every point of a slope.
func (s *site) appendUncertainty(changes []reserveChange, firstIndex int) []reserveChange {
	if s.clockError == 0 {
		return changes
	}
	var slopeW float64
	for _, change := range changes[firstIndex:] {
		riseWh := max(0, change.enforced.valueWh, change.leased.valueWh)
		fallWh := max(0, -change.enforced.valueWh, -change.leased.valueWh)
		slopeErrorWh := (math.Abs(slopeW+change.enforced.slopeW) - math.Abs(slopeW)) * s.clockError.Hours()
		slopeW += change.enforced.slopeW
		appendStep := func(t units.Instant, aboveWh, belowWh, bothWh float64) {
			changes = append(
				changes,
				reserveChange{time: t, uncertainty: uncertainty{aboveWh + bothWh, belowWh + bothWh}},
			)
		}
		appendStep(change.time.Add(-s.clockError), riseWh, fallWh, max(0, slopeErrorWh))
		appendStep(change.time, fallWh-riseWh, riseWh-fallWh, 0)
		appendStep(change.time.Add(s.clockError), -fallWh, -riseWh, min(0, slopeErrorWh))
	}
	return changes
}
