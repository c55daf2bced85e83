package verify

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// backupStartTime bounds the time in which a running controller notices and confirms an island.
const backupStartTime = 8 * time.Second

// isOffGrid reports whether the battery can give the grid neither power nor reserve (E8).
func (g *segment) isOffGrid() bool { return g.isFailed || g.isIslanded }

func (g *segment) getGridPower() units.Watts {
	if g.isIslanded {
		return 0
	}
	return g.power
}

// getIslandFloor returns the total floor without the client's reserve, which exists for a blackout (S4).
func (s state) getIslandFloor() float64 {
	s.ClientReserve = 0
	return s.getTotalFloor()
}

// updateApplicableFloor returns the total floor that applies from t. An island keeps the share until its loss is
// saved or its lease has surely expired, and always keeps the maker's minimum (S4).
func (f *floorTracker) updateApplicableFloor(part *segment, current *state, t units.Instant) float64 {
	hasExpired := current.anchoredAt != 0 && t >= current.anchoredAt.Add(expiryWait)
	if !part.isIslanded {
		f.islandedAt = 0
	} else if f.islandedAt == 0 {
		f.islandedAt = t
	}
	// An envelope with an older anchor states the loss of an earlier island.
	isLossSaved := current.IsIslandLossSaved && current.anchoredAt >= f.islandedAt
	f.isShareReleased = part.isIslanded && (f.isShareReleased || hasExpired || isLossSaved)
	switch {
	case f.isShareReleased:
		return float64(current.MakerMinimum)
	case part.isIslanded:
		return current.getIslandFloor()
	}
	return current.getTotalFloor()
}

// checkBackup checks that an islanded battery supplies its building, under commands that end by themselves (S2, S4).
func (a *analysis) checkBackup(s *site, index int) {
	part := &s.battery[index]
	span := interval{part.start, min(s.battery.getEnd(index), a.run.SettledAt)}
	duration, dueAt := span.end.Sub(span.start), span.end.Add(-backupStartTime)
	current := s.findState(dueAt)
	isDue := dueAt > span.start && current.mode != modeHold && !s.stops.overlaps(span) &&
		s.findHighestLoad(dueAt.Add(backupStartTime/2)) > 0 &&
		part.chargeWh > current.getIslandFloor()+rechargeFraction*float64(s.Capacity)
	if a.countCheck(SiteFloor, part.power == 0 && isDue) {
		a.addViolation(
			SiteFloor,
			part.start,
			"site %s withheld its backup reserve for %s in a blackout",
			s.id,
			duration,
		)
	} else if part.power != 0 && duration > maxShavingTimeout {
		a.addViolation(Fallback, part.start, "site %s ran one command for %s in a blackout; the limit is %s",
			s.id, duration, maxShavingTimeout)
	}
}
