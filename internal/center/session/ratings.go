package session

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// maxRating, in watts or watt-hours, is the largest rating with which a site can be registered.
const maxRating = 1_000_000_000_000

// maxRatingsAge bounds the time for which a session uses ratings that an operator has since lowered.
const maxRatingsAge = time.Minute

// refreshRatings reads the registered ratings again if they would limit status, so that an edit applies at once.
// That takes the lock of the replicated state, so other sessions do it only after maxRatingsAge.
func (s *Session) refreshRatings(now units.Instant, status *wire.Status) {
	if s.site.withInstalledRatings(status) == s.site && now.Sub(s.ratingsReadAt) < maxRatingsAge {
		return
	}
	s.ratingsReadAt = now
	if site, err := s.table.config.Handler.AdmitSite(s.id, s.key); err == nil && site.Index == s.site.Index {
		s.site.Capacity, s.site.RatedPower = site.Capacity, site.RatedPower
	}
}

// withInstalledRatings returns the site with the ratings of a larger battery, if status reports one.
func (s Site) withInstalledRatings(status *wire.Status) Site {
	s.Capacity = max(s.Capacity, min(status.Capacity, maxRating))
	s.RatedPower = max(s.RatedPower, min(status.RatedPower, maxRating))
	return s
}

// limitToRatings reduces a valid status of a larger battery to the registered ratings. A site therefore cannot add
// to the fleet's totals by what it states about itself. Its floors stay, because a recovery must not lower them.
func (s Site) limitToRatings(status *wire.Status) {
	if status.Capacity > s.Capacity {
		status.Charge, status.Held = min(status.Charge, s.Capacity), min(status.Held, s.Capacity)
	}
	if status.RatedPower > s.RatedPower {
		flagPowerAboveRating(status, s.RatedPower)
		limitPowers(status, s.RatedPower)
	}
}

// limitUncommandedPower reduces the powers in status to the tolerance of the rating, if its measured power is above
// that but physically possible. The rating is the lower of both directions, and an inverter under local control can
// exceed it. A refusal would hide the site's fault and the loss of its share (E2).
func (s Site) limitUncommandedPower(status *wire.Status) {
	limit := s.RatedPower * contact.RatingTolerancePercent / 100
	if !isWithin(status.Power, -limit, limit) && s.withBackupRating().validateMeasurement(0, status.Power) == nil {
		flagPowerAboveRating(status, s.RatedPower)
		limitPowers(status, limit)
	}
}

// LimitRelayedPowers reduces the powers in a status from another node to what that node may have accepted for a site
// of ratedPower. The leader sends a silent site its stated power, which the site would then report and be refused for.
func LimitRelayedPowers(status *wire.Status, ratedPower units.Watts) {
	flagPowerAboveRating(status, ratedPower)
	limitPowers(status, ratedPower*contact.RatingTolerancePercent/100)
}

// flagPowerAboveRating sets FlagMeterInvalid if the measured power in status exceeds the tolerance of ratedPower,
// so that the live reading does not present the result of limitPowers as a measurement.
func flagPowerAboveRating(status *wire.Status, ratedPower units.Watts) {
	if (Site{RatedPower: ratedPower}).validateMeasurement(0, status.Power, status.BackupPower) != nil {
		status.Flags |= wire.FlagMeterInvalid
	}
}

func limitPowers(status *wire.Status, maxPower units.Watts) {
	rated := lease.PowerRange{Min: -maxPower, Max: maxPower}
	status.Power, status.Setpoint = rated.Clamp(status.Power), rated.Clamp(status.Setpoint)
	status.BackupPower = rated.Clamp(status.BackupPower)
	status.Available = rated.ClampRange(status.Available)
	isBeyondRating := func(change lease.PowerChange) bool { return change.Power != rated.Clamp(change.Power) }
	for _, timetable := range []*lease.Timetable{&status.Statement.Power, &status.Statement.PowerAfterLapse} {
		timetable.Initial = rated.Clamp(timetable.Initial)
		if slices.ContainsFunc(timetable.Changes, isBeyondRating) {
			timetable.Changes = slices.Clone(timetable.Changes) // The decoder predicts the next status from them.
			for index, change := range timetable.Changes {
				timetable.Changes[index].Power = rated.Clamp(change.Power)
			}
		}
	}
}
