package dst

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	awardValueInterval = 2 * time.Second
	awardValueTimeout  = 10 * time.Second
)

var awardActions = []action{{3, (*simulation).sellCapacity}, {1, (*simulation).changeAward}}

// sellCapacity submits an award that may be too large, then what the refusal says would fit, and sends its signal.
func (s *simulation) sellCapacity() {
	region, power := s.drawTradeScope()
	start := s.drawFutureTime(s.profile.FaultPeriod / 8)
	length := time.Minute + s.drawDuration(s.profile.FaultPeriod)
	interval := fleet.AwardInterval{Start: start, End: start.Add(length), Up: power, Down: power}
	if s.drawBool(0.3) {
		*drawElement(s.random, &interval.Up, &interval.Down) = 0
	}
	duration := 10*time.Second + s.drawDuration(s.profile.MaxChargeTime/5)
	var submitAward func(isRetry bool)
	submitAward = func(isRetry bool) {
		award := &fleet.AwardRequest{
			Name: fmt.Sprint("award-", len(s.requests)), Region: region, Duration: duration,
			Intervals: []fleet.AwardInterval{interval},
		}
		s.submitChange(fleet.Change{SetAward: award})
		sent := s.requests[len(s.requests)-1]
		s.scheduleAfter(nil, time.Second, func() {
			if sent.result == nil || sent.result.Refusal == nil {
				s.sendAwardValues(award, s.now.Add(length), 0)
			} else if fit := sent.result.Refusal.Fit; fit != nil && fit.Percent > 1 && !isRetry {
				s.recordEvent("award at the edge", "%.1f%% of request %s", fit.Percent, sent.change.Key)
				interval.Up = units.Watts(float64(interval.Up) * fit.Percent / 101)
				interval.Down = units.Watts(float64(interval.Down) * fit.Percent / 101)
				submitAward(true)
			}
		})
	}
	submitAward(false)
}

// sendAwardValues sends a random walk from fraction until end. A few values lie beyond the award.
func (s *simulation) sendAwardValues(award *fleet.AwardRequest, end units.Instant, fraction float64) {
	if s.now >= min(end, s.faultsEnd) {
		return
	}
	fraction = min(max(fraction+s.drawFloat(-0.5, 0.5), -1), 1)
	held := award.Intervals[0]
	power := units.Watts(max(fraction, 0)*float64(held.Up) + min(fraction, 0)*float64(held.Down))
	if s.drawBool(0.01) {
		power = held.Up + 1
	}
	s.sendAwardValue(award.Name, power)
	s.scheduleAfter(nil, awardValueInterval, func() { s.sendAwardValues(award, end, fraction) })
}

func (s *simulation) sendAwardValue(name string, power units.Watts) {
	s.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{
		Award: name, Power: power, Timeout: awardValueTimeout, Source: "simulation", Sequence: uint64(len(s.requests)),
	}})
}

// changeAward withdraws an award, or moves its end.
func (s *simulation) changeAward() {
	saved := slices.DeleteFunc(slices.Clone(s.requests), func(r *request) bool {
		return r.change.SetAward == nil || r.result == nil || r.result.Refusal != nil
	})
	if len(saved) == 0 {
		return
	}
	award := drawElement(s.random, saved...).change.SetAward
	if s.drawBool(0.5) {
		s.submitChange(fleet.Change{WithdrawAward: award.Name})
		return
	}
	interval := award.Intervals[0]
	interval.End = max(interval.Start, s.drawFutureTime(s.profile.FaultPeriod/2)).Add(time.Minute)
	s.submitChange(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: award.Name, IsAmendment: true, Intervals: []fleet.AwardInterval{interval},
	}})
}

// listAwards returns the awards of the saved requests, which are in the order of their answers. It takes only the
// stated bases and curtailments from the leader's state.
func (r *trackingRecorder) listAwards(saved []*request) (awards []*tracking.CapacityAward) {
	byName, sequences := map[string]*tracking.CapacityAward{}, map[string]uint64{}
	for _, next := range saved {
		change, list := &next.change, claimList{calendar: &r.calendar}
		switch request := change.SetAward; {
		case request != nil:
			held := request.Intervals[0]
			list.addClaim(next, tracking.Claim{}, 0, held.Start, (held.End - held.Start).GetOffset())
			if times := &list.claims[0]; !request.IsAmendment {
				byName[request.Name] = &tracking.CapacityAward{
					ID: uint64(next.result.Award), Region: request.Region, Up: held.Up, Down: held.Down,
					Duration: request.Duration, Request: times.Request, Start: times.Start,
				}
				awards = append(awards, byName[request.Name])
			}
			cmp.Or(byName[request.Name], &tracking.CapacityAward{}).End = list.claims[0].End
		case byName[change.WithdrawAward] != nil:
			byName[change.WithdrawAward].Cancellation = tracking.Interval{Start: next.answeredAt, End: next.answeredAt}
		case change.SetSignal != nil && byName[change.SetSignal.Award] != nil &&
			change.SetSignal.Sequence >= sequences[change.SetSignal.Award]:
			value, award := change.SetSignal, byName[change.SetSignal.Award]
			list.addClaim(next, tracking.Claim{Kind: tracking.Signal, Power: value.Power}, 0, 0, value.Timeout)
			award.Values, sequences[value.Award] = append(award.Values, list.claims[0]), value.Sequence
		}
	}
	for _, award := range awards {
		stated := r.sim.findLeader().control.State.Awards.Find(fleet.AwardID(award.ID))
		convertTime := func(at fleet.UnixMilli) tracking.Interval { return r.calendar.convertDeadline(at, 0) }
		for _, base := range stated.ListBases(0, stated.GetEnd()) {
			award.Bases = append(award.Bases, tracking.Claim{
				Power: base.Plans + base.Restoration, Start: convertTime(base.Start), End: convertTime(base.End),
			})
		}
		for _, curtailment := range stated.Curtailments {
			award.Curtailments = append(award.Curtailments,
				tracking.Step{Time: convertTime(curtailment.At).Start, Power: curtailment.Power})
			award.OuterCurtailments = append(award.OuterCurtailments,
				tracking.Step{Time: convertTime(curtailment.At).Start, Power: curtailment.OuterPower})
		}
	}
	return awards
}

// checkAwards requires that each award is held against lower claims, and that its report is true (C1).
func (o *saleObserver) checkAwards(tracked *tracking.Fleet, result *tracking.Result) {
	for _, award := range tracked.Awards {
		id := fleet.AwardID(award.ID)
		outcome := tracked.MeasureAward(result, award, tracking.Interval{End: tracking.Never})
		var sum fleet.AwardRecord
		for _, record := range o.sim.findLeader().control.State.Awards.Find(id).Records {
			sum.Add(record)
		}
		o.sim.recordEvent(
			"award checked",
			"%d has the precision %.4f and the records %+v",
			id,
			outcome.GetPrecision(),
			sum,
		)
		if len(award.Curtailments) > 0 {
			o.sim.counts["award curtailed a trade"]++
		}
		hasDisruption := o.listDisruptions().Affects(
			tracking.Interval{Start: award.Request.Start, End: outcome.Miss.End},
		)
		err := outcome.CheckDelivery(hasDisruption, o.isAwardNamed[id])
		if err == nil && sum.Signal > 0 {
			reported := tracking.ReportedPrecision{
				Value:      sum.GetPrecision(),
				Unobserved: max(outcome.Held.End.Sub(outcome.Held.Start)-sum.Observed.GetOffset(), 0),
			}
			reported.Low, reported.High = sum.GetPrecisionRange()
			err = outcome.CheckPrecision(reported, responseTime)
			if outcome.IsAlone && outcome.HasCall {
				o.sim.counts["award precision checked beside a call"]++
			}
		}
		if err != nil {
			reportViolation("award", "%v", err)
		}
	}
}
