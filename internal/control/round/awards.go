package round

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// awardSaveInterval is the period at which a leader saves what it has observed. A failover loses at most that.
	awardSaveInterval = 500 * time.Millisecond
	// maxAwardSampleGap is the longest time that one sample stands for. A longer stall is unobserved.
	maxAwardSampleGap = 2 * time.Second
	// An award that lacks more than 1/awardRiskDivisor of its power for awardRiskDelay is at risk.
	awardRiskDivisor = 50
	awardRiskDelay   = 2 * time.Second
)

// awardState is the leader's memory of the capacity awards (C1).
type awardState struct {
	// reaches holds, by scope, the power that its sites can deliver together.
	reaches map[int]heldReach
	// banded holds, by scope, the power of orders and signals that the bands withhold.
	banded map[int]bandedPower
	// unsoldPower holds, by the scope of a zone, the power that the bands leave its sites.
	unsoldPower map[int]lease.PowerRange
	// bandedScopes holds the scopes whose planned curtailments apply. See capability.Curtailment.AwaitsBands.
	bandedScopes []int
	meters       map[fleet.AwardID]*awardMeter
	// takingTargets holds, by the start of an interval, its targets before limitTakingSignals.
	takingTargets map[fleet.UnixMilli][]dispatch.Target
	// served holds the claims of the newest dispatch round, without the curtailed power. It is nil without an award.
	served     []position.Claim
	nextSaveAt units.Instant
}

// awardSample is the state of an award from a time on.
type awardSample struct {
	// end is zero until the sample is integrated.
	at, end  fleet.UnixMilli
	interval fleet.AwardInterval
	scope    int
	// errorFraction is the award's part of its scope's error.
	errorFraction float64
	deviation     position.AwardDeviation
	// moved is the signal plus the restoration, and error the award's part of its scope's.
	signal, moved, error, curtailed units.Watts
	up, down, outerCurtailed        units.Watts
	silentDoubt                     lease.PowerRange
}

// getRecordStart returns the start of the fleet.AwardRecord that contains the sample's time.
func (s *awardSample) getRecordStart() fleet.UnixMilli {
	return max(s.at-s.at%fleet.AwardPeriod, s.interval.Start)
}

// computeError returns the award's part of position.AwardDeviation.ComputeError.
func (s *awardSample) computeError(shift, outerShift units.Watts) units.Watts {
	return units.Watts(s.errorFraction * float64(s.deviation.ComputeError(shift, outerShift)))
}

// subtractMissing limits the available power to that of the interval, less up and down.
func (s *awardSample) subtractMissing(up, down units.Watts) {
	s.up, s.down = min(s.up, max(s.interval.Up-up, 0)), min(s.down, max(s.interval.Down-down, 0))
}

// awardMeter integrates the samples of one award.
type awardMeter struct {
	// newest has a zero time while the award holds no capacity.
	newest  awardSample
	unsaved fleet.AwardLog
	// shortSince is the time from which the award has lacked power, or 0.
	shortSince fleet.UnixMilli
	// uncorrected holds the integrated samples that await correctError.
	uncorrected []awardSample
	// delayed corrects the power of the award's scope, and outerDelayed that of the other sites under a target around it.
	delayed, outerDelayed correctionCursor
}

// sampleAwards follows each dispatch round. filter is that of the round.
func (l *leader) sampleAwards(view *View, filter *claimFilter) {
	state, now := &l.awards, l.dispatch.intervals[0].Start
	if l.updateReaches(view.Now) {
		l.dispatch.wakeAt = view.Now.Add(scanInterval)
	}
	state.served = nil
	for _, meter := range state.meters {
		meter.correctError(now)
		meter.integrate(now)
	}
	if len(state.meters) > 0 {
		l.collectDelayedPower()
	}
	if filter == nil || len(listAwardScopes(filter.saved)) == 0 {
		return
	}
	if state.served = filter.served; state.meters == nil {
		state.meters = map[fleet.AwardID]*awardMeter{}
	}
	l.dispatch.wakeAt = min(l.dispatch.wakeAt, view.Now.Add(awardSaveInterval))
	for index, claim := range filter.saved {
		if claim.Kind != position.KindAward {
			continue
		}
		id, sample := fleet.AwardID(claim.ID), l.describeAward(filter, index)
		if state.meters[id] == nil {
			state.meters[id] = &awardMeter{}
			// A new leader continues from the saved values.
			if award := l.State.Awards.Find(id); award != nil && len(award.Records) > 0 {
				saved := award.GetNewestCurtailment()
				state.meters[id].newest = awardSample{
					signal: sample.signal, curtailed: saved.Power, outerCurtailed: saved.OuterPower,
				}
			}
		}
		state.meters[id].addSample(sample)
	}
}

// describeAward returns the sample for the award at index of the saved claims. The awards of a scope share its error,
// and any lack of power, in proportion to their power.
func (l *leader) describeAward(filter *claimFilter, index int) awardSample {
	served, interval := filter.served, &l.dispatch.intervals[0]
	claim := &filter.saved[index]
	own, held := claim.Capacity, position.SumAwards(served, claim.Scope)
	sample := awardSample{
		at:       interval.Start,
		interval: fleet.AwardInterval{Start: claim.Start, End: claim.End, Up: own.Up, Down: own.Down},
		scope:    claim.Scope,
		signal:   own.Signal,
		error:    own.Signal,
	}
	if !slices.ContainsFunc(served, func(other position.Claim) bool { return other.BelongsToAward(claim.ID) }) {
		return sample // It is withheld for a call.
	}
	// The power of a withheld award is no curtailment.
	requested := slices.DeleteFunc(slices.Clone(filter.saved), func(other position.Claim) bool {
		return other.Kind == position.KindAward &&
			!slices.ContainsFunc(served, func(kept position.Claim) bool { return kept.BelongsToAward(other.ID) })
	})
	sample.curtailed = sumCurtailedPower(requested, served, claim.Scope)
	if l.State.SavesOuterCurtailments() {
		sample.outerCurtailed = filter.outerCurtailed[claim.Scope]
	}
	scale := func(power, part, whole units.Watts) units.Watts {
		return units.Watts(float64(power) * float64(part) / float64(max(whole, 1)))
	}
	displacer := position.FindDisplacer(served, claim)
	if displacer == nil && dispatch.FindTarget(interval.Targets, claim.Scope) != nil {
		sample.deviation = l.dispatch.measureAwardDeviation(claim.Scope, l.dispatch.sumPower)
		counted := l.dispatch.measureAwardDeviation(claim.Scope, func(scope int) units.Watts {
			return l.dispatch.sumCountedPower(scope, l.dispatch.getNow())
		})
		sample.deviation.AbsorbedSignal = counted.ComputeAbsorbedSignal(held.Signal)
		sample.silentDoubt = l.dispatch.sumSilentDoubt(claim.Scope)
		sample.errorFraction = float64(own.Up+own.Down) / float64(held.Up+held.Down)
		sample.error, sample.moved = sample.computeError(0, 0), own.Signal+own.Restoration
	}
	if displacer != nil && displacer.IsExclusive {
		return sample
	}
	reach, reference := l.dispatch.sumReach(claim.Scope), l.computeReference(served, claim.Scope)
	sample.up = units.LimitAmount(scale(reach.Max-reference, own.Up, held.Up), own.Up)
	sample.down = units.LimitAmount(scale(reference-reach.Min, own.Down, held.Down), own.Down)
	if target := dispatch.FindTarget(interval.Targets, claim.Scope); displacer == nil && target != nil {
		// An error that dispatch cannot remove, such as a recharge that nothing offsets, also absorbs the signal.
		missed := units.Watts(sample.errorFraction * float64(l.computeCountedError(claim.Scope)))
		if target.IsIdle { // A value would suspend the demand limits that its sites hold.
			missed = min(missed, max(reach.Min-target.Power, 0))
		}
		if missed.Abs() > (own.Up+own.Down)/awardRiskDivisor {
			sample.subtractMissing(missed.Abs(), missed.Abs())
			sample.moved += units.LimitAmount(missed, -sample.moved) // Undelivered power spends no energy.
		}
	} else if own.Signal > 0 {
		sample.up = 0 // Its base outweighs the value, so the call suspends both.
	}
	if !own.HasSignal { // A reserve may wait for hours, in which only its availability counts.
		sample.error, sample.errorFraction = 0, 0
	}
	if l.State.Calls.GetActive() != nil {
		sample.down = 0 // No scope charges during a call (D5).
	}
	if reservation := l.sales.reservation; reservation != nil { // Only the plan knows whether the energy suffices.
		if risk, exists := reservation.AwardRisks[fleet.AwardID(claim.ID)]; exists && risk.At <= sample.at {
			sample.subtractMissing(risk.Up, risk.Down)
		}
	}
	return sample
}

// integrate adds the newest sample for the time until now, and ends it.
func (m *awardMeter) integrate(now fleet.UnixMilli) {
	sample, end := m.newest, min(now, m.newest.interval.End)
	if m.newest.at = 0; sample.at == 0 || (now-sample.at).GetOffset() > maxAwardSampleGap {
		return
	}
	for ; sample.at < end; sample.at = sample.end {
		sample.end = min(end, sample.at-sample.at%fleet.AwardPeriod+fleet.AwardPeriod)
		length := sample.end - sample.at
		below, above := sample.getUncorrectedDoubt()
		m.unsaved.AddRecord(fleet.AwardRecord{
			Start:         sample.getRecordStart(),
			Observed:      length,
			ErrorBelow:    below,
			ErrorAbove:    above,
			AvailableUp:   fleet.IntegratePower(sample.up, length),
			AvailableDown: fleet.IntegratePower(sample.down, length),
			Error:         fleet.IntegratePower(sample.error.Abs(), length),
			Signal:        fleet.IntegratePower(sample.signal.Abs(), length),
			Curtailed:     fleet.IntegratePower(sample.curtailed.Abs()+sample.outerCurtailed.Abs(), length),
		})
		m.unsaved.Moved.Discharged += fleet.IntegratePower(max(sample.moved, 0), length)
		m.unsaved.Moved.Charged += fleet.IntegratePower(max(-sample.moved, 0), length)
		m.uncorrected = append(m.uncorrected, sample)
	}
}

func (m *awardMeter) addSample(sample awardSample) {
	if step := sample.signal - m.newest.signal; step != 0 {
		m.unsaved.AddRecord(fleet.AwardRecord{Start: sample.getRecordStart(), Mileage: step.Abs()})
	}
	if sample.curtailed != m.newest.curtailed || sample.outerCurtailed != m.newest.outerCurtailed {
		m.unsaved.Curtailments = append(
			m.unsaved.Curtailments,
			fleet.Curtailment{At: sample.at, Power: sample.curtailed, OuterPower: sample.outerCurtailed},
		)
	}
	held := sample.interval
	if held.Up-sample.up <= held.Up/awardRiskDivisor && held.Down-sample.down <= held.Down/awardRiskDivisor {
		m.shortSince = 0
	} else if m.shortSince == 0 {
		m.shortSince = sample.at
	}
	m.newest = sample
}

// planAwards saves the bases that are due, the risks, and what the meters have observed.
func (l *leader) planAwards(view *View) *fleet.Command {
	state, command := &l.awards, newCommand(fleet.KindOperator, view)
	hasCurtailment := func(meter *awardMeter) bool { return len(meter.unsaved.Curtailments) > 0 }
	if len(l.State.Awards.Open)+len(state.meters) == 0 ||
		view.Now < state.nextSaveAt && !slices.ContainsFunc(slices.Collect(maps.Values(state.meters)), hasCurtailment) {
		return command
	}
	state.nextSaveAt = view.Now.Add(awardSaveInterval)
	ids := slices.Collect(maps.Keys(state.meters))
	for _, award := range l.State.Awards.Open {
		ids = append(ids, award.ID)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		award := l.State.Awards.Find(id)
		if award == nil { // Its entry is in flight.
			continue
		}
		update := fleet.AwardUpdate{ID: id}
		if meter := state.meters[id]; meter != nil {
			update.AwardLog, meter.unsaved = meter.unsaved, fleet.AwardLog{}
			if !l.State.SavesPrecisionRanges() {
				for index := range update.Records {
					update.Records[index].ErrorBelow, update.Records[index].ErrorAbove = 0, 0
				}
			}
			if meter.newest.at == 0 && len(meter.uncorrected) == 0 && !l.State.Awards.IsOpen(id) {
				delete(state.meters, id)
			}
		}
		update.Risk = l.findAwardRisk(award, command.Time)
		l.addDueBases(award, &update)
		needsReset := l.State.ResetsMovedEnergyInGaps() && l.State.Awards.IsOpen(id) &&
			award.FindInterval(command.Time) == nil && award.Moved != fleet.MovedEnergy{}
		if len(update.Records)+len(update.Curtailments) > 0 || update.StatedUntil != 0 || update.Risk != award.Risk ||
			needsReset {
			command.Awards = append(command.Awards, update)
		}
	}
	return command
}

// addDueBases adds the reservation's bases to update, if award holds capacity in their time.
func (l *leader) addDueBases(award *fleet.Award, update *fleet.AwardUpdate) {
	reservation := l.sales.reservation
	if reservation == nil || reservation.Revision != l.State.Schedules.Revision || !l.sales.risks.hasForecast {
		return
	}
	if bases := reservation.Bases.ByAward[award.ID]; len(bases) > 0 && reservation.Bases.Until > award.StatedUntil {
		update.Bases, update.StatedUntil = bases, reservation.Bases.Until
	}
}

// findAwardRisk returns the power that award lacks now, or else the reservation's forecast. It keeps a saved risk that
// differs little from that.
func (l *leader) findAwardRisk(award *fleet.Award, now fleet.UnixMilli) (risk fleet.AwardRisk) {
	if !l.State.Awards.IsOpen(award.ID) || l.sales.reservation == nil || !l.sales.risks.hasForecast {
		return award.Risk
	}
	risk = l.sales.reservation.AwardRisks[award.ID]
	if meter := l.awards.meters[award.ID]; meter != nil && meter.newest.at != 0 && meter.shortSince != 0 &&
		(now-meter.shortSince).GetOffset() >= awardRiskDelay {
		sample := &meter.newest
		risk = fleet.AwardRisk{
			At: meter.shortSince, Up: sample.interval.Up - sample.up, Down: sample.interval.Down - sample.down,
			Call: l.getActiveCallID(),
		}
	}
	saved := award.Risk
	hasSameTime := (saved.At-risk.At).GetOffset().Abs() < riskTimeTolerance || max(saved.At, risk.At) <= now
	change := (saved.Up - risk.Up).Abs() + (saved.Down - risk.Down).Abs()
	if saved.At != 0 && hasSameTime && saved.Call == risk.Call && change <= (saved.Up+saved.Down)/riskShortfallDivisor {
		return saved
	}
	return risk
}

// AdmitAward returns the verdict on request. read is that of VisitSites.
func AdmitAward(read func(func(*View)), request *fleet.AwardRequest) fleet.Admission {
	return admitAward(read, request, nil)
}

func admitAward(read func(func(*View)), request *fleet.AwardRequest, unanswered []units.SiteIndex) fleet.Admission {
	var award fleet.Award
	var admission fleet.Admission
	var revision uint64
	read(func(view *View) {
		revision = view.State.Schedules.Revision
		award, admission.Refusal = view.State.CheckAward(request, fleet.UnixMilli(view.Time.UnixMilli()))
	})
	if admission.Refusal == nil {
		inputs, _ := readCapability(read, false, unanswered)
		admission = inputs.AdmitAward(&award)
	}
	admission.Revision = revision
	return admission
}

// getAwardProgress returns the stage of a change of an award. One that has yet to start is in effect once it is saved.
func (v *View) getAwardProgress(result *fleet.Result) Progress {
	switch award := v.State.Awards.Find(result.Award); {
	case award == nil:
		return ProgressCompleted
	case award.Version != result.Version && award.IsWithdrawn:
		return ProgressCancelled
	case award.Version != result.Version:
		return ProgressSuperseded
	case !award.IsWithdrawn && !v.State.Awards.IsOpen(award.ID):
		return ProgressCompleted
	case len(award.Intervals) == 0 || award.Intervals[0].Start.Time().After(v.Time):
		return ProgressEnforced
	default:
		return v.getTargetProgress(award.Scope, result.Version, award.IsWithdrawn)
	}
}
