package fleet

import (
	"iter"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// reserveHorizon is the longest time ahead for which the deliverable reserve follows the steps of the limits.
	reserveHorizon = allowance.MinStepDuration
	// The deliverable reserve is reviewed each minReviewInterval. reviewIntervalPerItem, for each row and each limit,
	// bounds the part of a core that this takes.
	minReviewInterval     = time.Second
	reviewIntervalPerItem = 100 * time.Microsecond
)

// SubtractsHeldAllowances reports whether each limit has an allowance.Sharing.
func (s *State) SubtractsHeldAllowances() bool { return s.hasVersion7() }

// DescribeSharer returns the saved input of a Sharing for site, without its ReservePower.
func (s *State) DescribeSharer(site units.SiteIndex) allowance.Sharer {
	row := &s.Ledger.Rows[site]
	return allowance.Sharer{
		HasLease: row.State == escrow.Leased, CanTakeShare: row.Service == escrow.InService && !row.IsBlocked,
	}
}

// GetLimitedPower returns the part of its limits that a site can count on. getPower returns the value of a limit.
func (s *State) GetLimitedPower(
	site units.SiteIndex, now UnixMilli, getPower func(limitIndex int) allowance.Powers,
) allowance.Powers {
	position, exists := s.Limits.FindPosition(site)
	if !exists {
		return allowance.UnlimitedPowers
	}
	return s.Limits.GetPart(position, s.DescribeSharer(site), now, getPower)
}

// reviewDeliverableReserves is updateDeliverableReserves for all sites, with a new Sharing for each limit.
func (t *transaction) reviewDeliverableReserves() {
	book, interval := &t.Limits, reserveHorizon
	if t.SubtractsHeldAllowances() {
		interval = max(minReviewInterval, reviewIntervalPerItem*time.Duration(len(book.Rows)+len(book.Limits)))
		for limit := range book.Limits {
			t.updateSharing(limit)
		}
	}
	book.ReviewAt = t.command.Time.Add(interval)
	t.updateDeliverableReserves(func(visit func(int) bool) {
		for position := 0; position < len(book.Rows) && visit(position); position++ {
		}
	})
}

func (t *transaction) updateSharing(limit int) {
	duration := t.Standby.GetCallDuration()
	t.Limits.UpdateSharing(limit, t.command.Time, func(site units.SiteIndex) allowance.Sharer {
		sharer := t.DescribeSharer(site)
		sharer.ReservePower = t.Ledger.Rows[site].GetReserve().Over(duration)
		return sharer
	})
}

// updateDeliverableReserves gives each site of positions its part of the energy that its limits let pass within the call
// duration (G3).
func (t *transaction) updateDeliverableReserves(positions iter.Seq[int]) {
	book, duration, first := &t.Limits, t.Standby.GetCallDuration(), t.command.Time
	last := first.Add(reserveHorizon)
	if t.SubtractsHeldAllowances() { // A falling mean then changes the parts once a step, and not at each review.
		last -= last % UnixMilli(reserveHorizon.Milliseconds())
	}
	means, hasMean := make([]allowance.Powers, len(book.Limits)), make([]bool, len(book.Limits))
	getMean := func(limit int) allowance.Powers {
		if !hasMean[limit] {
			if t.SubtractsHeldAllowances() && !book.Limits[limit].Sharing.IsSet {
				t.updateSharing(limit)
			}
			means[limit], hasMean[limit] = book.GetMeanPower(limit, first, first.Add(duration)), true
			if len(book.Limits[limit].Steps) > 0 {
				means[limit] = means[limit].Min(book.GetMeanPower(limit, last, last.Add(duration)))
			}
		}
		return means[limit]
	}
	for position := range positions {
		site := book.Rows[position].Site
		power := t.GetLimitedPower(site, first, getMean)[allowance.Discharge]
		if book.Rows[position].IsTestBlocked {
			power = 0
		}
		t.Ledger.SetMaxDeliverable(site, power < t.Sites[site].RatedPower, power.For(duration))
	}
}

// SavesBlockedTests reports whether a command may have AllowanceRound.TestBlocks.
func (s *State) SavesBlockedTests() bool { return s.hasVersion7() }

// applyTestBlocks makes the reserve of a site undeliverable while a limit blocks the test of its timer (G3).
func (t *transaction) applyTestBlocks() {
	var positions []int
	for _, item := range t.command.Allowances.TestBlocks {
		if position, exists := t.Limits.FindPosition(item.Site); exists {
			t.Limits.Rows[position].IsTestBlocked, positions = item.Value != 0, append(positions, position)
		}
	}
	if len(positions) > 0 {
		t.updateDeliverableReserves(slices.Values(positions))
	}
}
