// Package settlement compares what each trade requested with what the batteries' meters counted, prices the result,
// and stores the month records of closed months. See docs/settlement.md.
package settlement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Kind is the source of a trade.
type Kind string

// Values of Kind.
const (
	KindOrder    Kind = "order"
	KindSchedule Kind = "schedule"
	KindCall     Kind = "call"
	KindSignal   Kind = "signal"
	KindAward    Kind = "award"
)

// Period is the time from Start up to End.
type Period struct{ Start, End fleet.UnixMilli }

func (p Period) intersect(other Period) Period {
	return Period{max(p.Start, other.Start), min(p.End, other.End)}
}

func (p Period) isEmpty() bool { return p.Start >= p.End }

// Span is a period in which a trade has one power.
type Span struct {
	Period
	Power units.Watts
	// IsOverrun marks the time for which a call runs past its duration. It requests no further energy.
	IsOverrun bool `json:",omitempty"`
	// Reach is that of the trade's scope. A Line has it, so that metering it again gives the same result.
	Reach position.Reach `json:",omitzero"`
}

// getEnergy returns the energy of the span's power in period. The results for adjacent periods add up exactly.
func (s Span) getEnergy(period Period) units.WattHours {
	getEnergyUntil := func(end fleet.UnixMilli) units.WattHours {
		return units.WattHours(math.Round(float64(s.Power) * (end - s.Start).GetOffset().Hours()))
	}
	return getEnergyUntil(period.End) - getEnergyUntil(period.Start)
}

// Trade is an order, a schedule, a standby call, the regulation signal of one scope, or the energy of an award.
type Trade struct {
	Kind Kind
	// ID is Scope plus one for a signal.
	ID uint64
	// Scope is a scope index.
	Scope     int
	Reference string           `json:",omitempty"`
	Price     fleet.TradePrice `json:",omitzero"`
	// Spans ascend and do not overlap.
	Spans []Span
	// Pass rises with each clock step that is accepted during the trade, from cluster version 4 on.
	// A Line has the highest of its spans, and so holds every span of its interval up to that pass.
	Pass int `json:",omitempty"`
	// RunNumber counts the runs of an order or a call from 1, also across steps before cluster version 4.
	// A Line has the highest of its spans, or zero if an earlier release stored it.
	RunNumber int `json:",omitempty"`
}

func (t *Trade) isSameTrade(other *Trade) bool { return t.Kind == other.Kind && t.ID == other.ID }

// getExtent needs at least one span.
func (t *Trade) getExtent() Period { return Period{t.Spans[0].Start, t.Spans[len(t.Spans)-1].End} }

// selectSpans returns the spans that overlap period. The result shares memory with t.
func (t *Trade) selectSpans(period Period) []Span {
	spans := t.Spans[sort.Search(len(t.Spans), func(index int) bool { return t.Spans[index].End > period.Start }):]
	return spans[:sort.Search(len(spans), func(index int) bool { return spans[index].Start >= period.End })]
}

// Site is the copied state of one site.
type Site struct {
	ID string
	// Region is the index of the site's innermost scope.
	Region     int
	RatedPower units.Watts
	// FormerPower is a higher RatedPower that the site has had, or 0.
	FormerPower units.Watts
	// IsInactive is set for a site that is retired, or has never had a lease.
	IsInactive bool
	// mayHaveLostLease is set for a site without a lease that may have had one in Inputs.lostPeriods.
	mayHaveLostLease bool
	// isNew is fleet.Site.IsNew.
	isNew bool
	// InactiveFrom is the time up to which an inactive site may have run without sending its readings.
	InactiveFrom  fleet.UnixMilli
	FormerRegions []fleet.FormerRegion
	// DiscardedUntil is the time up to which a recovery may have discarded readings of the site, or 0.
	DiscardedUntil fleet.UnixMilli
	// closedGaps holds the site's ClosedSites.Gaps, in a report by site.
	closedGaps []Period
}

func (s *Site) getMaxPower() units.Watts { return max(s.RatedPower, s.FormerPower) }

// Inputs is a copy of the control state that settlement needs.
type Inputs struct {
	// Horizon is the time up to which sites in contact have saved their readings.
	Horizon fleet.UnixMilli
	// RepeatedUntil and NewestStepBack are those of fleet.Calendar.
	RepeatedUntil  fleet.UnixMilli
	NewestStepBack fleet.StepBack
	// Repeated is the time that NewestStepBack repeats.
	Repeated Period
	// Trades holds those that have a span. A trade has an element for each of its runs between clock steps.
	Trades []Trade
	// awardEnds holds the end of each open award by ID, because its spans end at the present.
	awardEnds map[uint64]fleet.UnixMilli
	// lostPeriods is fleet.State.LostPeriods.
	lostPeriods []Period
	// heldSteps holds each fleet.LostPeriod.HeldStep by its index in lostPeriods.
	heldSteps map[int]time.Duration
	// undatedPeriods is set by Service.addUndatedPeriods.
	undatedPeriods []undatedPeriod
	calendar       contact.SavedCalendar
	// reachLostUntil is the time before which reachBounds may lack those of discarded lines.
	reachLostUntil fleet.UnixMilli
	// lostSites is the result of fleet.State.ListPlaceholderSites.
	lostSites []units.SiteIndex
	// reachBounds holds the bounds of each scope, by ascending start.
	reachBounds map[int][]fleet.ReachBound
	// Sites is indexed like the ledger.
	Sites        []Site
	Regions      []string
	Groups       []fleet.Group
	Economics    commercial.Inputs
	ClosedMonths commercial.ClosedMonths
	// IsUpgrading is set while a voter may be unable to read the continuations of a line or the pages of a month (R4).
	IsUpgrading bool
}

// GetHorizon returns Inputs.Horizon for the given time.
func GetHorizon(now fleet.UnixMilli) fleet.UnixMilli { return now.Add(-telemetry.MaxMeterGap) }

// CopyInputs returns inputs that stay valid without a lock on state.
func CopyInputs(state *fleet.State, now fleet.UnixMilli) *Inputs {
	reachBounds, reachLostUntil := state.ListReachBounds(now)
	inputs := &Inputs{
		Horizon:        GetHorizon(now),
		Sites:          make([]Site, len(state.Sites)),
		Regions:        slices.Clone(state.Regions),
		Groups:         state.Groups,
		Economics:      state.Economics,
		ClosedMonths:   state.ClosedMonths,
		IsUpgrading:    state.IsUpgrading(),
		Trades:         make([]Trade, 0, len(state.Orders.Closed)+len(state.Orders.Open)),
		reachBounds:    groupReachBounds(reachBounds),
		awardEnds:      map[uint64]fleet.UnixMilli{},
		lostSites:      state.ListPlaceholderSites(),
		heldSteps:      map[int]time.Duration{},
		calendar:       state.Calendar.GetSaved(),
		reachLostUntil: reachLostUntil,
		RepeatedUntil:  state.Calendar.RepeatedUntil,
		NewestStepBack: state.Calendar.NewestStepBack,
	}
	for _, step := range state.Calendar.RecentSteps {
		if at := inputs.NewestStepBack.At; step.Size < 0 && at != 0 {
			inputs.Repeated = Period{Start: at.Add(step.Size), End: at}
		}
	}
	for index := range inputs.Sites {
		row := &state.Ledger.Rows[index]
		inputs.Sites[index] = Site{
			ID: state.Sites[index].ID, Region: state.GetSiteScope(units.SiteIndex(index)),
			RatedPower:    state.Sites[index].RatedPower,
			IsInactive:    row.State == escrow.Retired || row.State == escrow.NeverLeased,
			FormerRegions: state.Sites[index].FormerRegions, FormerPower: state.Sites[index].FormerPower,
			isNew: state.Sites[index].IsNew,
		}
		if row.State != escrow.NeverLeased {
			inputs.Sites[index].DiscardedUntil = state.TelemetryDiscardedUntil
		}
		inputs.Sites[index].mayHaveLostLease = row.State == escrow.NeverLeased &&
			state.MayHavePower(units.SiteIndex(index))
		if site := &state.Sites[index]; site.AnchorTime != 0 { // An undated retirement counts from the end of the last lease.
			inputs.Sites[index].InactiveFrom = cmp.Or(site.RetiredAt, site.AnchorTime.Add(lease.Duration))
		}
	}
	for index, lost := range state.LostPeriods {
		inputs.heldSteps[index] = lost.HeldStep
		inputs.lostPeriods = append(inputs.lostPeriods, Period{lost.Start, cmp.Or(lost.End, now)})
	}
	for _, closed := range state.ClosedMonths {
		// A closed month stays ended if calendar time steps back.
		inputs.Horizon = max(inputs.Horizon, GetClosedPeriod(closed.MonthClosure).End)
	}
	addTrades(inputs, convertOrder, state.Orders.Closed, state.Orders.Open)
	addTrades(inputs, convertSchedule, state.Schedules.Closed, state.Schedules.Open)
	addTrades(inputs, convertCall, state.Calls)
	history := state.CopySignalHistory(now)
	inputs.Trades = append(inputs.Trades, convertSignals(history)...)
	convertAwardOf := func(award *fleet.Award) []Trade { return convertAward(award, history, now) }
	addTrades(inputs, convertAwardOf, state.Awards.Closed, state.Awards.Open)
	for index := range state.Awards.Open {
		inputs.awardEnds[uint64(state.Awards.Open[index].ID)] = state.Awards.Open[index].GetEnd()
	}
	inputs.Trades = slices.DeleteFunc(inputs.Trades, func(trade Trade) bool { return len(trade.Spans) == 0 })
	return inputs
}

func addTrades[Source any](inputs *Inputs, convert func(*Source) []Trade, lists ...[]Source) {
	for _, list := range lists {
		for index := range list {
			for _, trade := range convert(&list[index]) {
				trade.Spans = slices.DeleteFunc(trade.Spans, Span.isEmpty)
				inputs.Trades = append(inputs.Trades, trade)
			}
		}
	}
}

// listRepeatedPeriods returns the periods of a schedule's line in which orders or calls ran only after the newest step
// back. They displace nothing there, because the schedule had been delivered.
func (i *Inputs) listRepeatedPeriods(line *Line) (periods []Period) {
	step := i.NewestStepBack
	if line.Kind != KindSchedule || line.ID > uint64(step.LastScheduleID) || len(line.Spans) == 0 {
		return nil
	}
	lastIDs := map[Kind]uint64{KindOrder: uint64(step.LastOrderID), KindCall: uint64(step.LastCallID)}
	delivered := line.getExtent().intersect(Period{0, step.At})
	var earlier []Period
	var hasStepped bool
	for index := range i.Trades {
		trade := &i.Trades[index]
		hasStepped = index > 0 && trade.isSameTrade(&i.Trades[index-1]) &&
			(hasStepped || i.Trades[index-1].getExtent().End == step.At)
		switch overlap := trade.getExtent().intersect(delivered); {
		case overlap.isEmpty(), trade.Kind != KindCall && (trade.Kind != KindOrder || trade.Scope != line.Scope):
		case hasStepped || trade.ID > lastIDs[trade.Kind]:
			periods = append(periods, overlap)
		default:
			earlier = append(earlier, overlap)
		}
	}
	for _, removed := range earlier {
		var rest []Period
		for _, period := range periods {
			rest = append(
				rest,
				period.intersect(Period{0, removed.Start}),
				period.intersect(Period{removed.End, step.At}),
			)
		}
		periods = slices.DeleteFunc(rest, Period.isEmpty)
	}
	return periods
}

// getPass returns the Trade.Pass of the run at index. Only the last stepCount steps between the runs count.
func getPass(index int, earlier fleet.EarlierRuns, stepCount int) int {
	return max(index-len(earlier)+stepCount, 0)
}

func convertOrder(order *fleet.Order) (trades []Trade) {
	for index, run := range order.ListRuns() {
		spans := []Span{{Period: Period(run), Power: order.Power}}
		pass := getPass(index, order.EarlierRuns, order.StepCount)
		trades = append(trades,
			Trade{KindOrder, uint64(order.ID), order.Scope, "", order.Price, spans, pass, index + 1})
	}
	return trades
}

func convertSchedule(schedule *fleet.Schedule) []Trade {
	spans := make([]Span, len(schedule.Intervals))
	for index, interval := range schedule.Intervals {
		spans[index] = Span{Period: Period{interval.Start, interval.End}, Power: interval.Power}
	}
	return []Trade{{KindSchedule, uint64(schedule.ID), schedule.Scope, schedule.Reference, schedule.Price, spans, 0, 0}}
}

func convertCall(call *fleet.Call) (trades []Trade) {
	dueTime := call.Duration
	for index, run := range call.ListRuns() {
		dueAt := min(run.Start.Add(dueTime), run.End)
		dueTime -= max(dueAt-run.Start, 0).GetOffset()
		spans := []Span{
			{Period: Period{run.Start, dueAt}, Power: call.Power},
			{Period: Period{dueAt, run.End}, Power: call.Power, IsOverrun: true},
		}
		pass := getPass(index, call.EarlierRuns, call.StepCount)
		trades = append(trades,
			Trade{KindCall, uint64(call.ID), dispatch.FleetRegion, call.Reference, call.Price, spans, pass, index + 1})
	}
	return trades
}

func convertSignals(history fleet.SignalHistory) (trades []Trade) {
	for _, saved := range history {
		if saved.AwardID != 0 {
			continue
		}
		index := slices.IndexFunc(trades, func(trade Trade) bool {
			return trade.Scope == saved.Scope && trade.Pass == saved.StepCount
		})
		if index < 0 {
			index = len(trades)
			trades = append(trades,
				Trade{Kind: KindSignal, ID: uint64(saved.Scope + 1), Scope: saved.Scope, Pass: saved.StepCount})
		}
		span := Span{Period: Period{saved.Start, saved.End}, Power: saved.GetMeanPower()}
		trades[index].Spans = append(trades[index].Spans, span)
	}
	return trades
}

// FormatTradeName returns the name of an order, a schedule or a standby call.
func FormatTradeName(kind Kind, id uint64) string { return fmt.Sprintf("%s-%d", kind, id) }

func (i *Inputs) getPath(scope int) string {
	return fleet.ScopeNames{Regions: i.Regions, Groups: i.Groups}.GetPath(scope)
}

// listZones returns the partition with a zone for the scope of each of lines.
func (i *Inputs) listZones(lines []Line) scopetree.Partition {
	scopes := make([]int, len(lines))
	for index := range lines {
		scopes[index] = lines[index].Scope
	}
	return scopetree.Partition{RegionCount: len(i.Regions)}.Add(scopes...)
}

// formatName returns the name by which users select trade.
func (i *Inputs) formatName(trade *Trade) string {
	switch {
	case trade.Kind != KindSignal:
		return FormatTradeName(trade.Kind, trade.ID)
	case trade.Scope == dispatch.FleetRegion:
		return string(KindSignal)
	default:
		return fmt.Sprintf("%s-%s", KindSignal, i.getPath(trade.Scope))
	}
}

// getEnd returns the end of the last span that trade has or will get.
func (i *Inputs) getEnd(trade *Trade) fleet.UnixMilli {
	if end, isOpen := i.awardEnds[trade.ID]; isOpen && trade.Kind == KindAward {
		return end
	}
	return trade.getExtent().End
}

// FindExtent returns the time from the start to the end of the named trade, if the control state still holds it.
func (i *Inputs) FindExtent(name string) (Period, bool) {
	extent := Period{math.MaxInt64, math.MinInt64}
	for index := range i.Trades {
		if trade := &i.Trades[index]; i.formatName(trade) == name {
			extent = Period{min(extent.Start, trade.getExtent().Start), max(extent.End, i.getEnd(trade))}
		}
	}
	return extent, !extent.isEmpty()
}
