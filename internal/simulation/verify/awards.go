package verify

import (
	"slices"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// AwardReport describes one capacity award that was saved.
type AwardReport struct {
	Name string `json:"name"`
	// Precision is that of the batteries' true power, and ReportedPrecision that of the center's report.
	Precision         float64 `json:"precision"`
	ReportedPrecision float64 `json:"reported_precision"`
	ReportedLow       float64 `json:"reported_precision_low"`
	ReportedHigh      float64 `json:"reported_precision_high"`
	UnobservedS       float64 `json:"unobserved_s"`
	CurtailedMWh      float64 `json:"curtailed_mwh"`
	IsNamedByAlarm    bool    `json:"named_by_alarm"`
}

// listAwards returns an award for each element of a.awardReports.
func (a *analysis) listAwards() (awards []*tracking.CapacityAward) {
	for _, report := range a.awardReports {
		award := &tracking.CapacityAward{ID: report.ID}
		for _, r := range a.requests {
			switch sold := r.Award; {
			case sold != nil && sold.Name == report.Name && r.Outcome != history.Refused:
				times := a.convertClaim(r, history.Order{Start: sold.Start, Duration: sold.End.Sub(sold.Start)}, 0, 0)
				award.Region, award.Up, award.Down, award.Duration = sold.Region, sold.Up, sold.Down, sold.Duration
				award.Request, award.End = times.Request, times.End
				award.Start = interval{times.Start.Start, max(times.Start.End, r.repliedAt)}.export()
			case r.SignalAward == report.Name && (r.Outcome != history.Refused || a.quorumLosses.overlaps(r.getInterval())):
				award.Values = append(award.Values, a.convertClaim(r, *r.Signal, tracking.Award, 0))
			}
		}
		for _, base := range report.Bases {
			award.Bases = append(award.Bases, tracking.Claim{
				Power: base.Power,
				Start: interval{base.Start, base.Start}.export(),
				End:   interval{base.End, base.End}.export(),
			})
		}
		for _, curtailment := range report.Curtailments {
			award.Curtailments = append(
				award.Curtailments,
				tracking.Step{Time: curtailment.Start, Power: curtailment.Power},
			)
		}
		for _, curtailment := range report.OuterCurtailments {
			award.OuterCurtailments = append(award.OuterCurtailments,
				tracking.Step{Time: curtailment.Start, Power: curtailment.Power})
		}
		awards = append(awards, award)
	}
	return awards
}

// checkAwards requires that each award is held against lower claims, and that its report is true (C1).
func (a *analysis) checkAwards(fleet *tracking.Fleet, result *tracking.Result) {
	for _, r := range a.requests {
		if r.Award == nil || r.Outcome != history.Saved {
			continue
		}
		isOwn := func(report *history.AwardReport) bool { return report.Name == r.Award.Name }
		if a.countCheck(Award, !slices.ContainsFunc(a.awardReports, isOwn)) {
			a.addViolation(Award, r.repliedAt, "award %s was saved, and has no report", r.Award.Name)
		}
	}
	for index, award := range fleet.Awards {
		report, outcome := a.awardReports[index], fleet.MeasureAward(result, award, interval{0, endOfTime}.export())
		isNamed := a.isNamedByAlarm("award_", award.ID)
		a.report.Awards = append(a.report.Awards, AwardReport{
			Name: report.Name, Precision: outcome.GetPrecision(), ReportedPrecision: report.Precision,
			ReportedLow: report.PrecisionLow, ReportedHigh: report.PrecisionHigh,
			UnobservedS: report.Unobserved.Seconds(), CurtailedMWh: report.Curtailed.MWh(), IsNamedByAlarm: isNamed,
		})
		window := tracking.Interval{Start: award.Request.Start, End: outcome.Miss.End}
		err := outcome.CheckDelivery(a.listDisruptions().Affects(window), isNamed)
		if err == nil && outcome.SignalWh > 0 {
			err = outcome.CheckPrecision(tracking.ReportedPrecision{
				Value:      report.Precision,
				Low:        report.PrecisionLow,
				High:       report.PrecisionHigh,
				Unobserved: report.Unobserved,
			}, fleet.ResponseTime)
		}
		if a.countCheck(Award, err != nil) {
			a.addViolation(Award, outcome.Held.End, "%v", err)
		}
	}
}

// isAwardValueRefusable reports whether no saved award surely held the value of r.
func (a *analysis) isAwardValueRefusable(r request) bool {
	return !slices.ContainsFunc(a.requests, func(other request) bool {
		award := other.Award
		return award != nil && award.Name == r.SignalAward && other.Outcome == history.Saved &&
			max(other.repliedAt, award.Start) < r.SentAt && r.repliedAt.Add(processingTime) < award.End &&
			-award.Down <= r.Signal.Power && r.Signal.Power <= award.Up
	})
}

// isAwardSurelyDeliverable is isSurelyDeliverable for twice the power and the energy of the award of r, because each
// battery holds both directions at once.
func (a *analysis) isAwardSurelyDeliverable(r request) bool {
	sale := *r.Request
	sale.Schedule = &history.Schedule{
		Region: r.Award.Region, Interval: r.Award.Duration, Powers: []units.Watts{2 * r.Award.Up, -2 * r.Award.Down},
	}
	return !a.mayHaveCall(r.getInterval()) && a.isSurelyDeliverable(request{&sale, r.repliedAt})
}

// sumAwardedEnergy returns the energy that the awards open in window hold for a discharge.
func (a *analysis) sumAwardedEnergy(window interval) (energyWh float64) {
	for _, r := range a.requests {
		if r.Award != nil && r.Outcome != history.Refused && window.overlaps(interval{r.SentAt, r.Award.End}) {
			energyWh += float64(r.Award.Up.For(r.Award.Duration))
		}
	}
	return energyWh
}
