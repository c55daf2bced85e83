// Package standby tracks the lowest fleet reserve in each minute, and builds the utility's report from those records.
package standby

import (
	"encoding/json"
	"iter"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// maxObservationGap is the longest time between two observations that counts as observed.
	maxObservationGap = 3 * time.Second
	// From minPacedSiteCount doubtful sites on, as in a large cut, the leased reserve is summed at most once in
	// sumIntervalPerSite for each. A sum after every entry would hold the leader's lock for a fifth of the time.
	minPacedSiteCount  = 10_000
	sumIntervalPerSite = 3 * time.Microsecond
	// maxSpanCount bounds the unsaved spans. The oldest is dropped, and its time is reported as unobserved.
	maxSpanCount = 1440
)

// Span is a period within one minute that one leader observed without a gap. Its JSON is a disk format.
type Span struct {
	StartUnixMilli int64 `json:"start"`
	EndUnixMilli   int64 `json:"end"`
	client.StandbyReserve
	// ordinal distinguishes the spans of one Tracker. Two have the same start if calendar time repeats a minute.
	ordinal uint32
}

// EncodeRecord returns the record of a span that node observed in term. It replaces the span's earlier records.
func (s Span) EncodeRecord(node units.NodeID, term uint64) recordstore.Item {
	value, _ := json.Marshal(s) // Encoding integers cannot fail.
	return recordstore.Item{Key: recordstore.NewKey(s.StartUnixMilli, uint64(node), term, s.ordinal), Value: value}
}

// DecodeSpan decodes the value of a record. An older record has no lowest commitment, and gets the highest that its
// other fields allow: that of the moment of its lowest reserve.
func DecodeSpan(value []byte) (Span, error) {
	span := Span{StandbyReserve: client.StandbyReserve{MinCommitment: -1}}
	err := json.Unmarshal(value, &span)
	if span.MinCommitment < 0 {
		span.MinCommitment = min(span.MaxCommitment, span.MinEnforced+span.MaxDeficit)
	}
	return span, err
}

// Tracker holds the unsaved observations of one leader term. It performs no I/O and reads no clock.
type Tracker struct {
	// Spans is in order of observation. Only the last one changes.
	Spans []Span

	previous   client.StandbyReserve
	observedAt units.Instant
	spanCount  uint32
	// doubtful lists the sites that had no lease, or little of it, at their newest visit. isListed marks them by site.
	doubtful []units.SiteIndex
	isListed []bool
	sweep    round.Sweep
	// nextSumAt is the time until which sumLeasedShares repeats its previous result.
	nextSumAt units.Instant
	spending  spendingMeter
	// waitStart is the time of the term's first observation. hasHeardAll is set once sumUnheardReserve has found none.
	waitStart   units.Instant
	isWaiting   bool
	hasHeardAll bool
}

// DiscardSpans drops the observations of a term that has ended.
func (t *Tracker) DiscardSpans() {
	*t = Tracker{spanCount: t.spanCount}
}

// VisitSites makes the next observation read the leases of sites. Call it for those that an entry renews, because a
// site that has restarted loses its lease without notice.
func (t *Tracker) VisitSites(view *round.View, sites iter.Seq[units.SiteIndex]) {
	t.isListed = append(t.isListed, make([]bool, len(view.Records)-len(t.isListed))...)
	for site := range sites {
		if !t.isListed[site] && isDoubtful(view, site) {
			t.doubtful, t.isListed[site] = append(t.doubtful, site), true
		}
	}
}

func isDoubtful(view *round.View, site units.SiteIndex) bool {
	return view.State.Ledger.Rows[site].Counted && !view.Records[site].HasLease(view.Now.Add(2*round.SweepPeriod))
}

// sumLeasedShares returns the sum of View.GetLeasedShare without a pass over the fleet.
func (t *Tracker) sumLeasedShares(view *round.View) units.WattHours {
	if view.Now < t.nextSumAt {
		return min(t.previous.MinLeased, view.State.Ledger.Confirmed)
	}
	t.VisitSites(view, t.sweep.ListDueSites(view))
	sum, remaining := view.State.Ledger.Confirmed, t.doubtful[:0]
	for _, site := range t.doubtful {
		t.isListed[site] = isDoubtful(view, site)
		if t.isListed[site] {
			sum -= view.State.Ledger.Rows[site].GetReserve() - view.GetLeasedShare(site)
			remaining = append(remaining, site)
		}
	}
	t.doubtful = remaining
	if len(remaining) >= minPacedSiteCount {
		t.nextSumAt = view.Now.Add(time.Duration(len(remaining)) * sumIntervalPerSite)
	}
	return sum
}

// sumUnheardReserve is State.SumUnheardReserve, without further passes once every site has answered.
func (t *Tracker) sumUnheardReserve(state *fleet.State) (sum units.WattHours) {
	if !t.hasHeardAll && state.Ledger.GetDeficit() > 0 {
		sum = state.SumUnheardReserve()
		t.hasHeardAll = sum == 0
	}
	return sum
}

// awaitsSites reports whether the term's observations have yet to begin, because sites that hold unheard may reconnect.
func (t *Tracker) awaitsSites(view *round.View, unheard units.WattHours) bool {
	if !t.isWaiting {
		t.isWaiting, t.waitStart = true, view.Now
	}
	return len(t.Spans) == 0 && unheard >= view.State.Ledger.GetDeficit() && unheard > 0 &&
		view.Now.Sub(t.waitStart) < lease.Duration
}

// measureReserve counts unheard like the shares of expired sites, as far as the commitment needs it.
func (t *Tracker) measureReserve(view *round.View, unheard units.WattHours) client.StandbyReserve {
	ledger := &view.State.Ledger
	unheard = min(unheard, ledger.GetDeficit())
	return client.StandbyReserve{
		MinCommitment: ledger.ActiveCommitment, MaxCommitment: ledger.ActiveCommitment,
		MinEnforced: ledger.Enforced + unheard, MaxDeficit: ledger.GetDeficit() - unheard,
		MaxCalled: t.spending.measureSpending(view.State, fleet.UnixMilli(view.Time.UnixMilli())),
		MinLeased: t.sumLeasedShares(view), MaxPossibleDeficit: ledger.GetPossibleDeficit(),
		MaxUndeliverable: ledger.Blocked.Enforced, MaxUndeliverableCommitment: ledger.GetBlockedCommitment(),
	}
}

func mergeReserves(a, b client.StandbyReserve) client.StandbyReserve {
	return client.StandbyReserve{
		MaxCommitment: max(a.MaxCommitment, b.MaxCommitment), MaxDeficit: max(a.MaxDeficit, b.MaxDeficit),
		MinEnforced: min(a.MinEnforced, b.MinEnforced), MinLeased: min(a.MinLeased, b.MinLeased),
		MinCommitment: min(a.MinCommitment, b.MinCommitment), MaxCalled: max(a.MaxCalled, b.MaxCalled),
		MaxPossibleDeficit:         max(a.MaxPossibleDeficit, b.MaxPossibleDeficit),
		MaxUndeliverable:           max(a.MaxUndeliverable, b.MaxUndeliverable),
		MaxUndeliverableCommitment: max(a.MaxUndeliverableCommitment, b.MaxUndeliverableCommitment),
	}
}

// ObserveView records the present reserve. Call it periodically, and after each log entry that can change a
// share or renew a lease, so that a decrease is observed before the entry that reverses it.
// It returns the present deficit.
func (t *Tracker) ObserveView(view *round.View) (deficit units.WattHours) {
	unheard := t.sumUnheardReserve(view.State)
	if t.awaitsSites(view, unheard) {
		return 0
	}
	reserve, now := t.measureReserve(view, unheard), view.Time.UnixMilli()
	isContinuous := len(t.Spans) > 0 && view.Now.Sub(t.observedAt) <= maxObservationGap &&
		view.Time.Sub(time.UnixMilli(t.Spans[len(t.Spans)-1].EndUnixMilli)).Abs() <= maxObservationGap
	if isContinuous {
		last := &t.Spans[len(t.Spans)-1]
		boundary := time.UnixMilli(last.StartUnixMilli).Truncate(time.Minute).Add(time.Minute).UnixMilli()
		last.EndUnixMilli = min(max(last.EndUnixMilli, now), boundary)
		last.StandbyReserve = mergeReserves(last.StandbyReserve, reserve)
		if now >= boundary {
			t.addSpan(boundary, now, mergeReserves(t.previous, reserve))
		}
	} else {
		t.addSpan(now, now, reserve)
	}
	t.Spans, t.previous, t.observedAt = t.Spans[max(len(t.Spans)-maxSpanCount, 0):], reserve, view.Now
	return reserve.MaxDeficit
}

func (t *Tracker) addSpan(startUnixMilli, endUnixMilli int64, reserve client.StandbyReserve) {
	t.Spans = append(t.Spans, Span{startUnixMilli, endUnixMilli, reserve, t.spanCount})
	t.spanCount++
}

// RemoveSpans forgets the spans in saved that can no longer change. saved is an earlier copy of Spans.
func (t *Tracker) RemoveSpans(saved []Span) {
	for _, span := range saved {
		if len(t.Spans) > 1 && t.Spans[0] == span {
			t.Spans = t.Spans[1:]
		}
	}
}
