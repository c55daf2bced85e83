package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// MaxScheduleLength is a week, with the hour that the end of daylight saving time adds.
	MaxScheduleLength = 7*24*time.Hour + time.Hour
	// ScheduleHorizon is the time ahead within which a schedule must end.
	ScheduleHorizon      = 14 * 24 * time.Hour
	maxOpenScheduleCount = 200
)

// Values of Operation for schedules.
const (
	OperationSubmitSchedule   Operation = "submit_schedule"
	OperationAmendSchedule    Operation = "amend_schedule"
	OperationWithdrawSchedule Operation = "withdraw_schedule"
)

// ScheduleRequest submits a schedule, or amends the one with ID. Only the time from its entry on takes effect.
type ScheduleRequest struct {
	ID ScheduleID `json:",omitempty"`
	// Reference, Region and Price keep their values in an amendment that omits them.
	Reference string     `json:",omitempty"`
	Region    string     `json:",omitempty"`
	Price     TradePrice `json:",omitzero"`
	// OfflineDuration, unless nil, sets Schedule.OfflineDuration. It needs State.DeliversOffline.
	OfflineDuration *time.Duration `json:",omitempty"`
	// Intervals ascend and do not overlap.
	Intervals []ScheduleInterval
	// ReplacesVersion, unless zero, is the Schedule.Version that an amendment expects. It needs cluster version 4.
	ReplacesVersion lease.Version `json:",omitzero"`
}

// CheckVersion refuses an amendment of schedule that was written for another version of it.
func (r *ScheduleRequest) CheckVersion(schedule *Schedule) *Refusal {
	if r.ReplacesVersion == (lease.Version{}) || r.ReplacesVersion == schedule.Version {
		return nil
	}
	return newRefusal(RefusedConflict, "%s has changed schedule %d since version %d.%d; review it and amend it again",
		schedule.Actor, schedule.ID, r.ReplacesVersion.Epoch, r.ReplacesVersion.Index)
}

// Admission is the leader's verdict on whether the fleet can deliver a ScheduleRequest (D4).
type Admission struct {
	// Revision is the ScheduleBook.Revision that the leader checked against. Under any other the verdict is void.
	Revision uint64
	// SupplyRevision, unless it is nil, must equal that of the ScheduleBook too. It needs State.CountsSupplyChanges.
	SupplyRevision *uint64  `json:",omitempty"`
	Refusal        *Refusal `json:",omitempty"`
	Warnings       []string `json:",omitempty"`
	// Bases are those of an award before StatedUntil.
	Bases       []AwardBase `json:",omitempty"`
	StatedUntil UnixMilli   `json:",omitempty"`
}

// ScheduleFit says what the fleet could deliver in place of a refused schedule.
type ScheduleFit struct {
	// Interval is the first that does not fit after those before it, and Power the power that would.
	Interval ScheduleInterval
	Power    units.Watts
	// Percent is the percentage of every power at which the whole schedule would fit.
	Percent float64
}

// lacksAdmission reports whether request needs a new verdict, so that two requests never get the same energy.
func (t *transaction) lacksAdmission(request *Request) bool {
	admission := request.Admission
	return request.Change.NeedsAdmission() && (admission == nil || admission.Revision != t.Schedules.Revision ||
		admission.SupplyRevision != nil && *admission.SupplyRevision != t.Schedules.SupplyRevision)
}

// CountsSupplyChanges reports whether a change of floors, settings or sites voids a verdict that is in flight.
func (s *State) CountsSupplyChanges() bool { return s.hasVersion7() }

// CheckSchedule returns the scope of request, or the refusal that it would get whatever the fleet can deliver.
func (s *State) CheckSchedule(request *ScheduleRequest, now UnixMilli) (scope int, refusal *Refusal) {
	projection, result := transaction{State: s.cloneTargetSources(), command: &Command{Time: now}}, &Result{}
	projection.advanceTargets(projection.command)
	_, refusal = projection.setSchedule(&Request{Change: Change{SetSchedule: request}, Admission: &Admission{}}, result)
	if refusal != nil {
		return 0, refusal
	}
	return projection.Schedules.Find(result.Schedule).Scope, nil
}

func (t *transaction) setSchedule(request *Request, result *Result) (Operation, *Refusal) {
	update, operation := request.Change.SetSchedule, OperationSubmitSchedule
	if update.ID != 0 {
		operation = OperationAmendSchedule
	}
	if request.Admission.Refusal != nil {
		return operation, request.Admission.Refusal
	}
	now, end := t.command.Time, update.Intervals[len(update.Intervals)-1].End
	if end <= now || end > now.Add(ScheduleHorizon) {
		return operation, newRefusal(RefusedInvalid, "the schedule ends at %s, expected an end between %s and %s",
			end.FormatRFC3339(), now.FormatRFC3339(), now.Add(ScheduleHorizon).FormatRFC3339())
	}
	if update.OfflineDuration != nil {
		if refusal := cmp.Or(
			checkOfflineDuration(*update.OfflineDuration),
			t.checkOfflineScope(update),
		); refusal != nil {
			return operation, refusal
		}
	}
	resolveSchedule := t.createSchedule
	if update.ID != 0 {
		resolveSchedule = t.findAmendedSchedule
	}
	schedule, refusal := resolveSchedule(update)
	if refusal != nil {
		return operation, refusal
	}
	if update.Price.IsSet {
		schedule.Price = update.Price
	}
	if update.OfflineDuration != nil {
		schedule.OfflineDuration = *update.OfflineDuration
	}
	result.Schedule, result.Warnings = schedule.ID, request.Admission.Warnings
	t.replaceRemainder(schedule, clipIntervals(update.Intervals, now, end), request.Change.Actor)
	return operation, nil
}

func (t *transaction) createSchedule(update *ScheduleRequest) (*Schedule, *Refusal) {
	book := &t.Schedules
	scope, refusal := t.findTradeScope(update.Region)
	duplicate := slices.IndexFunc(book.Open, func(other Schedule) bool { return other.Reference == update.Reference })
	switch {
	case refusal != nil:
		return nil, refusal
	case duplicate >= 0:
		return nil, newRefusal(RefusedConflict, "schedule %d already has the reference %q; amend it, or use another",
			book.Open[duplicate].ID, update.Reference)
	case len(book.Open) >= maxOpenScheduleCount:
		return nil, newRefusal(RefusedCapacity, "%d schedules are open, which is the limit", len(book.Open))
	}
	book.LastID++
	created := Schedule{ID: book.LastID, Reference: update.Reference, Region: update.Region, Scope: scope}
	book.Open = append(book.Open, created)
	return &book.Open[len(book.Open)-1], nil
}

func (t *transaction) findAmendedSchedule(update *ScheduleRequest) (*Schedule, *Refusal) {
	schedule, refusal := t.findOpenSchedule(update.ID)
	switch {
	case refusal != nil:
		return nil, refusal
	case update.Reference != "" && update.Reference != schedule.Reference,
		update.Region != "" && update.Region != schedule.Region:
		return nil,
			newRefusal(RefusedConflict, "schedule %d has the reference %q and the region %q, which cannot change",
				schedule.ID, schedule.Reference, schedule.Region)
	case update.Price.IsSet && update.Price != schedule.Price && schedule.Intervals[0].Start < t.command.Time:
		return nil, newRefusal(RefusedConflict, "schedule %d has started, so its price cannot change", schedule.ID)
	}
	return schedule, update.CheckVersion(schedule)
}

func (t *transaction) findOpenSchedule(id ScheduleID) (*Schedule, *Refusal) {
	switch schedule := t.Schedules.Find(id); {
	case id > t.Schedules.LastID:
		return nil, newRefusal(RefusedNotFound, "schedule %d does not exist", id)
	case !t.Schedules.IsOpen(id):
		return nil, newRefusal(RefusedConflict, "schedule %d has ended or was withdrawn", id)
	default:
		return schedule, nil
	}
}

func (t *transaction) withdrawSchedule(change *Change, result *Result) *Refusal {
	schedule, refusal := t.findOpenSchedule(change.WithdrawSchedule)
	if refusal != nil {
		return refusal
	}
	schedule.IsWithdrawn, result.Schedule = true, schedule.ID
	if start := max(t.command.Time, schedule.DeliveredUntil); t.KeepsWithdrawnSales() {
		schedule.Withdrawn = SummarizeIntervals(clipIntervals(schedule.Intervals, start, math.MaxInt64))
	}
	t.replaceRemainder(schedule, nil, change.Actor)
	return nil
}

// withdrawAllTrades ends every schedule, award and signal at now.
func (s *State) withdrawAllTrades(now UnixMilli) {
	t := transaction{State: s, command: &Command{Time: now}}
	for _, schedule := range slices.Clone(s.Schedules.Open) {
		t.withdrawSchedule(&Change{Actor: schedule.Actor, WithdrawSchedule: schedule.ID}, &Result{})
	}
	for _, award := range slices.Clone(s.Awards.Open) {
		t.withdrawAward(&Change{Actor: award.Actor, WithdrawAward: award.Name}, &Result{})
	}
	s.Signals = nil
}

// replaceRemainder replaces an open schedule from the entry's time on. It invalidates the pointer.
func (t *transaction) replaceRemainder(schedule *Schedule, intervals []ScheduleInterval, actor string) {
	now := t.command.Time
	start := max(now, schedule.DeliveredUntil)
	intervals = clipIntervals(intervals, start, math.MaxInt64)
	schedule.Intervals = append(clipIntervals(schedule.Intervals, 0, start), intervals...)
	schedule.Actor, schedule.Version, schedule.SavedAt = actor, t.Version, now
	t.Schedules.Revision++
	t.Schedules.advance(now)
}

// clipIntervals returns a copy of the parts of intervals between start and end.
func clipIntervals(intervals []ScheduleInterval, start, end UnixMilli) (clipped []ScheduleInterval) {
	for _, interval := range intervals {
		interval.Start, interval.End = max(interval.Start, start), min(interval.End, end)
		if interval.Start < interval.End {
			clipped = append(clipped, interval)
		}
	}
	return clipped
}
