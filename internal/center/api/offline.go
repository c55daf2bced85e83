package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minOfflineDuration exceeds a lease, within which an offline timetable has no effect.
	minOfflineDuration        = time.Minute
	maxListedOfflineSiteCount = 10_000
)

func (s *Server) getOfflineDelivery(ctx context.Context, _ *struct{}) (client.OfflineDelivery, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.OfflineDelivery, error) {
		coverage, sites := view.ComputeOfflineCoverage(), view.ListOfflineSites()
		delivery := client.OfflineDelivery{
			Time: presenter.ConvertUnixMilli(view.Time.UnixMilli()), Due: coverage.Due, Covered: coverage.Covered,
			SiteCount: len(sites),
		}
		delivery.Unreachable, delivery.Sites = presenter.ConvertOfflineSites(view, sites, maxListedOfflineSiteCount)
		if unknown, end := view.ListUnknownTimetables(); len(unknown) > 0 {
			delivery.UnknownCount, delivery.UnknownUntil = len(unknown), end.Time()
		}
		return delivery, nil
	})
}

// parseOfflineDuration checks a value of offline_duration_ms that is to be saved. It refuses any but zero while a
// voter could not decode it (R4).
func (s *Server) parseOfflineDuration(milliseconds int64) (duration time.Duration, err error) {
	if milliseconds == 0 {
		return 0, nil
	}
	if milliseconds < minOfflineDuration.Milliseconds() || milliseconds > lease.MaxOfflineDuration.Milliseconds() {
		return 0, newFinalRefusal(client.CodeInvalid, "the offline duration is %g s, expected 0 or from %v to %v",
			float64(milliseconds)/1000, minOfflineDuration, lease.MaxOfflineDuration)
	}
	s.backend.ReadApplied(func(view *round.View) {
		if !view.State.DeliversOffline() {
			err = newFinalRefusal(client.CodeConflict, "an offline duration is refused until every voter is upgraded")
		}
	})
	return time.Duration(milliseconds) * time.Millisecond, err
}

// parseScheduleOfflineDuration returns nil for a value that changes nothing.
func (s *Server) parseScheduleOfflineDuration(milliseconds *int64) (duration *time.Duration, err error) {
	if milliseconds == nil {
		return nil, nil
	}
	parsed, err := s.parseOfflineDuration(*milliseconds)
	s.backend.ReadApplied(func(view *round.View) {
		if view.State.DeliversOffline() { // Otherwise every schedule has zero.
			duration = &parsed
		}
	})
	return duration, err
}

// listOfflineWarnings names the sites whose offline timetables a saved change cannot reach (F1).
func (s *Server) listOfflineWarnings(ctx context.Context, result *fleet.Result) (warnings []string) {
	hasParts := false
	if mayConcernOfflineSites(result.Operation) || isScheduleOrCall(result) {
		s.backend.ReadApplied(func(view *round.View) {
			hasParts = mayConcernOfflineSites(result.Operation) && view.State.Offline.SiteCount > 0 ||
				isScheduleOrCall(result) && view.MayHaveLostTimetables()
		})
	}
	if hasParts && s.backend.ReadFleet(ctx, func(view *round.View) {
		warnings = presenter.AppendText(nil, describeUnreachedSites(view, result))
		warnings = presenter.AppendText(warnings, describeLostTimetables(view, result))
	}) != nil {
		return []string{"the leader was too busy to list the sites that deliver without contact; run `zephra offline`"}
	}
	return warnings
}

func mayConcernOfflineSites(operation fleet.Operation) bool {
	switch operation {
	case fleet.OperationAmendSchedule, fleet.OperationWithdrawSchedule, fleet.OperationEndCall,
		fleet.OperationStartRaise, fleet.OperationSetReserves, fleet.OperationSetService, fleet.OperationRetireSite:
		return true
	default:
		return false
	}
}

func isScheduleOrCall(result *fleet.Result) bool { return result.Schedule != 0 || result.Call != 0 }

// describeLostTimetables returns "" unless a site in the scope of the schedule or call of result may follow an offline
// timetable that a recovery has lost.
func describeLostTimetables(view *round.View, result *fleet.Result) string {
	if !isScheduleOrCall(result) {
		return ""
	}
	sites, latestEnd := view.ListUnknownTimetables()
	if schedule := view.State.Schedules.Find(result.Schedule); schedule != nil && schedule.Region != "" {
		sites = slices.DeleteFunc(sites, func(site units.SiteIndex) bool {
			return !scopetree.Contains(schedule.Scope, view.State.GetSiteScope(site))
		})
	}
	return presenter.DescribeUnknownTimetables(view, sites, latestEnd)
}

// describeUnreachedSites returns "" unless a site that result concerns may follow an offline timetable.
func describeUnreachedSites(view *round.View, result *fleet.Result) string {
	if !mayConcernOfflineSites(result.Operation) || view.State.Offline.SiteCount == 0 {
		return ""
	}
	concerned := result.Sites
	if raise := view.State.Raises.Find(result.Raise); raise != nil {
		concerned = raise.Sites
	}
	concerned, schedule := slices.Sorted(slices.Values(concerned)), view.State.Schedules.Find(result.Schedule)
	sites := slices.DeleteFunc(slices.Clone(view.ListOfflineSites()), func(site round.OfflineSite) bool {
		if schedule != nil && schedule.Region != "" {
			return !scopetree.Contains(schedule.Scope, view.State.GetSiteScope(site.Site))
		}
		_, isConcerned := slices.BinarySearch(concerned, site.Site)
		return len(concerned) > 0 && !isConcerned
	})
	return presenter.DescribeOfflineSites(view, sites)
}

// describeOfflineShortfall returns "" unless an open call has an offline duration, and energy that the sites could not
// deliver without contact. A timetable lowers no floor, so only a call that can release shares now may count them (F1).
func describeOfflineShortfall(view *round.View, call *fleet.Call, forecast round.CallForecast) string {
	if call.OfflineDuration == 0 {
		return ""
	}
	releasesNow := call.State == fleet.CallActive && forecast.Obstacle == ""
	remaining := call.GetRemainingTime(fleet.UnixMilli(view.Time.UnixMilli()))
	due := call.Power.For(min(call.Duration, call.OfflineDuration, remaining))
	missing := units.LimitAmount(due-view.SumOfflineEnergy(releasesNow), due)
	if missing < call.Power.For(time.Second) {
		return ""
	}
	cause := "the sites that can follow an offline timetable lack that energy"
	if !releasesNow {
		cause = "the sites have only their free charge until shares are released"
	}
	return fmt.Sprintf("without contact, the call would lack %.3f of the %.3f kWh within its offline duration, "+
		"because %s", missing.KWh(), due.KWh(), cause)
}
