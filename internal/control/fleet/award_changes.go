package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/position"
)

// Values of Operation for capacity awards.
const (
	OperationSubmitAward   Operation = "submit_award"
	OperationAmendAward    Operation = "amend_award"
	OperationWithdrawAward Operation = "withdraw_award"
)

// AwardRequest submits an award, or amends the open one with Name. Only the time from its entry on takes effect.
type AwardRequest struct {
	Name        string
	IsAmendment bool `json:",omitempty"`
	// Region and Duration keep their values in an amendment that omits them.
	Region   string        `json:",omitempty"`
	Duration time.Duration `json:",omitempty"`
	// Intervals ascend and do not overlap.
	Intervals []AwardInterval
}

// CheckAward returns the award as request would leave it, or the refusal that request gets whatever the fleet can hold.
func (s *State) CheckAward(request *AwardRequest, now UnixMilli) (Award, *Refusal) {
	projection, result := transaction{State: s.cloneTargetSources(), command: &Command{Time: now}}, &Result{}
	projection.advanceTargets(projection.command)
	_, refusal := projection.setAward(&Request{Change: Change{SetAward: request}, Admission: &Admission{}}, result)
	if refusal != nil {
		return Award{}, refusal
	}
	return *projection.Awards.Find(result.Award), nil
}

func (t *transaction) setAward(request *Request, result *Result) (Operation, *Refusal) {
	update, operation, resolveAward := request.Change.SetAward, OperationSubmitAward, t.createAward
	if update.IsAmendment {
		operation, resolveAward = OperationAmendAward, t.findAmendedAward
	}
	if request.Admission.Refusal != nil {
		return operation, request.Admission.Refusal
	}
	now, end := t.command.Time, update.Intervals[len(update.Intervals)-1].End
	if end <= now || end > now.Add(ScheduleHorizon) {
		return operation, newRefusal(RefusedInvalid, "the award ends at %s, expected an end between %s and %s",
			end.FormatRFC3339(), now.FormatRFC3339(), now.Add(ScheduleHorizon).FormatRFC3339())
	}
	award, refusal := resolveAward(update)
	if refusal != nil {
		return operation, refusal
	}
	award.Duration = cmp.Or(update.Duration, award.Duration)
	if t.StatesBasesForAddedTime() {
		award.replaceUnheldBases(request.Admission.Bases, max(now, award.DeliveredUntil))
	}
	award.addBases(request.Admission.Bases, max(now, award.StatedUntil), request.Admission.StatedUntil)
	result.Award, result.Warnings = award.ID, request.Admission.Warnings
	t.replaceAwardRemainder(award, update.Intervals, request.Change.Actor)
	return operation, nil
}

func (t *transaction) createAward(update *AwardRequest) (*Award, *Refusal) {
	book := &t.Awards
	scope, refusal := t.findTradeScope(update.Region)
	switch existing := book.FindByName(update.Name); {
	case refusal != nil:
		return nil, refusal
	case existing != nil && book.IsOpen(existing.ID):
		return nil, newRefusal(RefusedConflict, "award %q is open; amend it, or use another name", update.Name)
	case len(book.Open) >= maxOpenAwardCount:
		return nil, newRefusal(RefusedCapacity, "%d awards are open, which is the limit", len(book.Open))
	}
	book.LastID++
	book.Open = append(book.Open, Award{ID: book.LastID, Name: update.Name, Region: update.Region, Scope: scope})
	return &book.Open[len(book.Open)-1], nil
}

func (t *transaction) findAmendedAward(update *AwardRequest) (*Award, *Refusal) {
	award, refusal := t.findOpenAward(update.Name)
	hasPrice := func(interval AwardInterval) bool { return interval.Price.IsSet }
	switch {
	case refusal != nil:
		return nil, refusal
	case update.Region != "" && update.Region != award.Region:
		return nil, newRefusal(RefusedConflict, "award %q has the scope %s, which cannot change",
			award.Name, cmp.Or(award.Region, "fleet"))
	case slices.ContainsFunc(award.ListRemaining(t.command.Time), hasPrice) &&
		!slices.ContainsFunc(update.Intervals, hasPrice):
		return nil, newRefusal(RefusedInvalid,
			"award %q has a price, and the amendment has none; give the price again, or 0", award.Name)
	}
	return award, nil
}

func (t *transaction) findOpenAward(name string) (*Award, *Refusal) {
	if award := t.Awards.FindByName(name); award != nil && t.Awards.IsOpen(award.ID) {
		return award, nil
	}
	return nil, newRefusal(RefusedNotFound, "no open award has the name %q", name)
}

func (t *transaction) withdrawAward(change *Change, result *Result) *Refusal {
	award, refusal := t.findOpenAward(change.WithdrawAward)
	if refusal == nil {
		award.IsWithdrawn, result.Award = true, award.ID
		t.replaceAwardRemainder(award, nil, change.Actor)
	}
	return refusal
}

// replaceAwardRemainder replaces an open award from the entry's time on. It invalidates the pointer.
func (t *transaction) replaceAwardRemainder(award *Award, intervals []AwardInterval, actor string) {
	now := t.command.Time
	start := max(now, award.DeliveredUntil)
	award.Intervals = slices.Concat(
		ClipAwardIntervals(award.Intervals, 0, start), ClipAwardIntervals(intervals, start, position.NoEnd))
	award.Actor, award.Version, award.SavedAt = actor, t.Version, now
	t.Schedules.Revision++
	t.Awards.advance(now)
}

// findSignalSource returns the scope of value, and the ID of its award or 0. It refuses a value beyond that award.
func (t *transaction) findSignalSource(value *SignalValue) (scope int, _ AwardID, _ *Refusal) {
	if value.Award == "" {
		scope, refusal := t.findTradeScope(value.Region)
		return scope, 0, refusal
	}
	award, refusal := t.findOpenAward(value.Award)
	if refusal != nil {
		return 0, 0, refusal
	}
	switch interval := award.FindInterval(t.command.Time); {
	case value.Region != "" && value.Region != award.Region:
		refusal = newRefusal(RefusedInvalid, "award %q has the scope %s, and the value names %s",
			award.Name, cmp.Or(award.Region, "fleet"), value.Region)
	case interval == nil:
		refusal = newRefusal(RefusedConflict, "award %q holds no capacity until %s",
			award.Name, award.ListRemaining(t.command.Time)[0].Start.FormatRFC3339())
	case value.Power > interval.Up || value.Power < -interval.Down:
		refusal = newRefusal(RefusedCapacity, "the value is %d W, and award %q holds %d W to %d W",
			value.Power, award.Name, -interval.Down, interval.Up)
	}
	return award.Scope, award.ID, refusal
}

// removeEndedAwardSignals drops the signals of closed awards that the history has recorded in full.
func (s *State) removeEndedAwardSignals() {
	s.Signals = slices.DeleteFunc(s.Signals, func(signal Signal) bool {
		return signal.AwardID != 0 && signal.GetExpiry() <= s.SignalsRecordedUntil && !s.Awards.IsOpen(signal.AwardID)
	})
}

// readPreviousAward returns the rest of the award that change replaces or withdraws.
func (t *transaction) readPreviousAward(change *Change) []Change {
	name := change.WithdrawAward
	if change.SetAward != nil && change.SetAward.IsAmendment {
		name = change.SetAward.Name
	}
	award, refusal := t.findOpenAward(name)
	if refusal != nil {
		return nil
	}
	return []Change{{SetAward: &AwardRequest{
		Name: name, Region: award.Region, Duration: award.Duration, Intervals: award.ListRemaining(t.command.Time),
	}}}
}

// describeAwardChange is describeTradeChange for a change of an award or of its signal.
func (t *transaction) describeAwardChange(change *Change) tradeChange {
	request, name, operation := change.SetAward, change.WithdrawAward, OperationWithdrawAward
	switch {
	case request != nil && !request.IsAmendment:
		return tradeChange{OperationSubmitAward, request.Region, (&Award{}).listExtremeClaims(request.Intervals)}
	case request != nil:
		name, operation = request.Name, OperationAmendAward
	case change.SetSignal != nil:
		name, operation = change.SetSignal.Award, OperationStartSignal
	}
	award, refusal := t.findOpenAward(name)
	if refusal != nil {
		return tradeChange{}
	}
	trade := tradeChange{operation: operation, path: award.Region}
	if request != nil {
		trade.claims = award.listExtremeClaims(request.Intervals)
	} else if change.SetSignal != nil && award.Actor != change.Actor {
		trade.claims = []position.Claim{award.getValueClaim(change.SetSignal, t.command.Time)}
	}
	return trade
}

// listExtremeClaims returns the highest and the lowest power of each of intervals.
func (a *Award) listExtremeClaims(intervals []AwardInterval) (claims []position.Claim) {
	for _, claim := range a.ListCapacityClaims(intervals) {
		up, down := claim, claim
		up.Power, down.Power = claim.Capacity.Up, -claim.Capacity.Down
		claims = append(claims, up, down)
	}
	return claims
}

func (a *Award) getValueClaim(value *SignalValue, savedAt UnixMilli) position.Claim {
	return position.Claim{
		Kind: position.KindAward, ID: uint64(a.ID), Scope: a.Scope, Power: value.Power,
		Start: savedAt, End: savedAt.Add(value.Timeout),
	}
}

// appendActorAwardClaims appends the awards that a matching actor changed last, and the values of such actors for the
// other awards.
func (t *transaction) appendActorAwardClaims(claims []position.Claim, matchesActor func(string) bool) []position.Claim {
	for index := range t.Awards.Open {
		award := &t.Awards.Open[index]
		if matchesActor(award.Actor) {
			claims = append(claims, award.listExtremeClaims(award.ListRemaining(t.command.Time))...)
			continue
		}
		for _, signal := range t.Signals {
			if signal.AwardID == award.ID && matchesActor(signal.Actor) {
				claims = append(claims, award.getValueClaim(&signal.SignalValue, signal.SavedAt))
			}
		}
	}
	return claims
}
