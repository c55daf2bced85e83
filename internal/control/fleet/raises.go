package fleet

import (
	"iter"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// RaiseLeadTime is the time before Raise.ReadyBy at which planned charging ends.
	RaiseLeadTime = 15 * time.Minute
	// raisePowerDivisor is the ratio of a site's charging power to that which a raise counts on.
	raisePowerDivisor = 2
	// A floor takes its target, which forces charging, when the remaining time is at most ForcedChargeMargin plus
	// ForcedChargeFactor times the charging time at full power.
	ForcedChargeMargin = 2 * time.Minute
	ForcedChargeFactor = 1.1
)

// RaiseID identifies a Raise. The first is 1.
type RaiseID uint64

// RaiseRequest raises client reserves for a limited time. Without Sites and Region it selects the fleet.
type RaiseRequest struct {
	Sites          []string `json:",omitempty"`
	Region         string   `json:",omitempty"`
	Reserve        Amount
	ReadyBy, Until UnixMilli
}

// Raise is a saved RaiseRequest. It is kept until it has ended and its sites have their regular reserves again.
type Raise struct {
	ID             RaiseID
	Actor, Region  string
	Reserve        Amount
	ReadyBy, Until UnixMilli
	HasEnded       bool
	// Sites is in ascending order.
	Sites []units.SiteIndex
}

// RaiseBook holds the temporary raises of client reserves, oldest first.
type RaiseBook struct {
	Open       []Raise
	LastID     RaiseID
	EndedCount uint64
}

// GetTarget returns the client reserve that the raise requires of a battery, as far as capacity allows.
func (r *Raise) GetTarget(capacity units.WattHours) units.WattHours {
	return min(r.Reserve.resolveEnergy(capacity, 0), escrow.GetUsableCapacity(capacity))
}

// ComputeRaiseSlack returns the part of a raise's target that it does not claim yet, because a site that can charge at
// maxPower easily adds it in the remaining time. So a raise has no effect until it needs the time (D4).
func ComputeRaiseSlack(remaining time.Duration, maxPower units.Watts) units.WattHours {
	return (maxPower / raisePowerDivisor).For(max(remaining-RaiseLeadTime, 0))
}

// GetClaimedReserve returns the part of its target that raise claims of a site by now, if that charges at rated power.
func (s *State) GetClaimedReserve(raise *Raise, site units.SiteIndex) units.WattHours {
	slack := ComputeRaiseSlack((raise.ReadyBy - s.Calendar.Time).GetOffset(), s.Sites[site].RatedPower)
	return max(raise.GetTarget(s.Ledger.Rows[site].Capacity)-slack, 0)
}

// GetHighestClaimedReserve returns the highest GetClaimedReserve of a site's active raises.
func (s *State) GetHighestClaimedReserve(site units.SiteIndex) (highest units.WattHours) {
	for raise := range s.Raises.ListActive(site) {
		highest = max(highest, s.GetClaimedReserve(raise, site))
	}
	return highest
}

// IsUsed reports whether the fleet has ever had a raise, even one that only a site has reported.
func (b *RaiseBook) IsUsed() bool { return b.LastID != 0 || b.EndedCount != 0 }

// ListActive returns the raises that include site and have not ended.
func (b *RaiseBook) ListActive(site units.SiteIndex) iter.Seq[*Raise] {
	return func(yield func(*Raise) bool) {
		for index := range b.Open {
			raise := &b.Open[index]
			_, isIncluded := slices.BinarySearch(raise.Sites, site)
			if isIncluded && !raise.HasEnded && !yield(raise) {
				return
			}
		}
	}
}

// GetRegularReserve returns the client reserve that a site has without temporary raises.
func (s *State) GetRegularReserve(site units.SiteIndex) units.WattHours {
	return s.Ledger.Rows[site].ClientReserve - s.Sites[site].TemporaryReserve
}

// GetExcessReserve returns the part of a site's client reserve that only ended raises account for.
func (s *State) GetExcessReserve(index units.SiteIndex) units.WattHours {
	site, row := &s.Sites[index], &s.Ledger.Rows[index]
	if site.TemporaryReserve == 0 || row.State == escrow.Retired {
		return 0
	}
	kept := site.RaiseTarget
	if site.HoldsEndedRaise {
		kept = s.GetHighestClaimedReserve(index)
	}
	return min(site.TemporaryReserve, max(row.ClientReserve-kept, 0))
}

// ComputeRaisedShareCapacity returns the ledger's ShareCapacity once every active raise has reached its target.
func (s *State) ComputeRaisedShareCapacity() units.WattHours {
	total, accounting := s.Ledger.ShareCapacity, s.Ledger.Policy.Accounting
	for site := range s.Sites {
		row, target := &s.Ledger.Rows[site], s.Sites[site].RaiseTarget
		if target > row.ClientReserve && row.State != escrow.Retired {
			raised := *row
			raised.ClientReserve = target
			total -= row.GetReserveLimit(accounting) - raised.GetReserveLimit(accounting)
		}
	}
	return total
}

// computeReleasableCapacity returns the share capacity that only ended raises occupy.
func (s *State) computeReleasableCapacity(accounting lease.Accounting) (total units.WattHours) {
	for site := range units.SiteIndex(len(s.Sites)) {
		row := &s.Ledger.Rows[site]
		released := *row
		released.ClientReserve = max(row.ClientReserve-s.GetExcessReserve(site), s.Sites[site].RaiseTarget)
		if released.ClientReserve < row.ClientReserve {
			total += released.GetReserveLimit(accounting) - row.GetReserveLimit(accounting)
		}
	}
	return total
}

// AwaitsRestoration reports whether a site keeps an ended raise open. One that is out of service does not, but its
// reserve is still restored when it is reached.
func (s *State) AwaitsRestoration(site units.SiteIndex) bool {
	return s.GetExcessReserve(site) > 0 && s.Ledger.Rows[site].Service != escrow.OutOfService
}

func (t *transaction) updateRaiseTargets(sites []units.SiteIndex) {
	for _, site := range sites {
		var target units.WattHours
		for raise := range t.Raises.ListActive(site) {
			target = max(target, raise.GetTarget(t.Ledger.Rows[site].Capacity))
		}
		t.Sites[site].RaiseTarget = target
	}
	t.invalidatePlans()
}

// applyRaiseRound moves client reserves between their regular values and their targets, and ends the raises that
// are due. An end lowers nothing: each restoration needs evidence of this term (E5).
func (t *transaction) applyRaiseRound() {
	for _, step := range t.command.RaisedReserves {
		reserve := min(step.Value, t.Sites[step.Site].RaiseTarget)
		t.addTemporaryReserve(step.Site, max(reserve-t.Ledger.Rows[step.Site].ClientReserve, 0))
	}
	if t.command.EvidenceTerm == t.term {
		for _, release := range t.command.ReleasedReserves {
			t.addTemporaryReserve(release.Site, -min(release.Value, t.GetExcessReserve(release.Site)))
			if release.Value == 0 { // The leader has found that an active raise needs the rest.
				t.Sites[release.Site].HoldsEndedRaise = false
			}
		}
	}
	if t.command.Kind == KindDispatch { // An order never waits for a pass over the fleet.
		return
	}
	for index := range t.Raises.Open {
		if raise := &t.Raises.Open[index]; !raise.HasEnded && t.command.Time >= raise.Until {
			t.markRaiseEnded(raise)
		}
	}
	t.Raises.Open = slices.DeleteFunc(t.Raises.Open, t.completeRaise)
}

// addTemporaryReserve skips an increase that would leave the commitment too little capacity.
func (t *transaction) addTemporaryReserve(site units.SiteIndex, energy units.WattHours) {
	if energy == 0 {
		return
	}
	row := &t.Ledger.Rows[site]
	err := t.Ledger.SetBase(site, row.MakerMinimum, row.ClientReserve+energy, t.Version)
	if err == nil {
		t.Sites[site].TemporaryReserve += energy
		t.Sites[site].HoldsEndedRaise = t.Sites[site].HoldsEndedRaise && energy < 0 && t.GetExcessReserve(site) > 0
		t.updateEnvelopeRaise(site)
		t.issueEnvelope(site)
	}
}

func (t *transaction) markRaiseEnded(raise *Raise) {
	raise.HasEnded, raise.Until = true, min(raise.Until, t.command.Time)
	t.Raises.EndedCount++
	t.updateRaiseTargets(raise.Sites)
	for _, index := range raise.Sites {
		if site := &t.Sites[index]; t.ReleasesRaisesToActiveClaims() {
			t.markEndedRaiseHeld(index)
		} else if t.HoldsEndedRaises() && site.TemporaryReserve > 0 && site.RaiseTarget > 0 {
			site.HoldsEndedRaise = site.HoldsEndedRaise ||
				t.GetClaimedReserve(raise, index) > t.GetHighestClaimedReserve(index)
		}
	}
}

// markEndedRaiseHeld makes the leader lower a site's temporary reserve to what its active raises need by now.
func (t *transaction) markEndedRaiseHeld(index units.SiteIndex) {
	site := &t.Sites[index]
	site.HoldsEndedRaise = t.HoldsEndedRaises() && site.TemporaryReserve > 0 && site.RaiseTarget > 0 &&
		t.Ledger.Rows[index].ClientReserve > t.GetHighestClaimedReserve(index)
}

// completeRaise reports whether raise has ended at all of its sites, and then adds an audit record.
func (t *transaction) completeRaise(raise Raise) bool {
	if !raise.HasEnded || slices.ContainsFunc(raise.Sites, t.AwaitsRestoration) {
		return false
	}
	result := &Result{Operation: OperationCompleteRaise, Version: t.Version, Time: t.command.Time}
	t.Audit.AddChange(&Change{Actor: raise.Actor, EndRaise: raise.ID}, result, nil)
	return true
}
