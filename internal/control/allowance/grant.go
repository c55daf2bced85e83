package allowance

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Grant is the allowance of one site. The zero value permits no power.
type Grant struct {
	// Leased applies during a lease, until Until. Fallback applies otherwise, and never exceeds it.
	Leased, Fallback Powers
	// Until is zero if Leased equals Fallback.
	Until units.UnixMilli
}

// UnlimitedGrant is what a site holds that knows no allowance.
var UnlimitedGrant = Grant{Leased: UnlimitedPowers, Fallback: UnlimitedPowers}

// normalize restores the invariants of the fields.
func (g Grant) normalize() Grant {
	if g.Fallback = g.Fallback.Min(g.Leased); g.Leased == g.Fallback {
		g.Until = 0
	}
	return g
}

// EndLease returns the grant with only its fallback.
func (g Grant) EndLease() Grant { return Grant{Leased: g.Fallback, Fallback: g.Fallback} }

// mayLastUntil reports whether a site may still use Leased at the given time. It dates Until from its anchor.
func (g *Grant) mayLastUntil(at units.UnixMilli) bool { return at < g.Until.Add(lease.AnchorTimeGuard) }

// getCounted returns the most that a site with this grant may use from the given time on.
func (g Grant) getCounted(at units.UnixMilli) Powers { return *g.selectCounted(at) }

// selectCounted is getCounted without a copy.
func (g *Grant) selectCounted(at units.UnixMilli) *Powers {
	if g.mayLastUntil(at) {
		return &g.Leased
	}
	return &g.Fallback
}

// GetUsable returns what a site with this grant and a lease may use at the given time.
func (g Grant) GetUsable(at units.UnixMilli) Powers {
	if at < g.Until {
		return g.Leased
	}
	return g.Fallback
}

// join returns a grant that covers both from now on.
func (g Grant) join(other Grant, now units.UnixMilli) Grant {
	leased := g.getCounted(now).Max(other.getCounted(now))
	return Grant{leased, g.Fallback.Max(other.Fallback), max(g.Until, other.Until)}.normalize()
}

// isWithin reports whether other covers g from now on.
func (g Grant) isWithin(other Grant, now units.UnixMilli) bool {
	leased := g.getCounted(now)
	return leased.IsWithin(other.Fallback) ||
		g.Fallback.IsWithin(other.Fallback) && leased.IsWithin(other.Leased) && g.Until <= other.Until
}

// Row is the ledger's entry for a site under a limit.
type Row struct {
	Site units.SiteIndex
	// Path is that of the site at the newest Book.Rebuild.
	Path string
	// Current is the grant of the site's newest envelope. Previous covers all others that it may hold, and is empty once
	// an entry has saved that the site keeps an envelope from Version on. Copies of a row share it.
	Current  Grant
	Previous []Grant
	Version  lease.Version
	// UnconfirmedSince is valid unless IsConfirmed.
	UnconfirmedSince units.UnixMilli
	// Departures holds what the site may use in the scopes that it has left. A confirmation clears it with Previous.
	Departures []Departure
	// IsTestBlocked is set while the site cannot run, because a limit is below the power for the test of its timer.
	IsTestBlocked bool
}

// Departure is a grant that stays counted in the limits that contain Path (G1).
type Departure struct {
	Path  string
	Grant Grant
}

// IsConfirmed reports whether the site surely holds no more than Current.
func (r *Row) IsConfirmed() bool { return len(r.Previous) == 0 && len(r.Departures) == 0 }

// GetHeld returns a grant that covers all that the site may hold from now on.
func (r *Row) GetHeld(now units.UnixMilli) Grant {
	held := r.Current
	for _, grant := range r.Previous {
		held = held.join(grant, now)
	}
	return held
}

// listHeld returns Current and Previous in a new slice. It joins only grants with the same end, which raises no count.
func (r *Row) listHeld(now units.UnixMilli) (held []Grant) {
	for _, grant := range append([]Grant{r.Current}, r.Previous...) {
		if !grant.mayLastUntil(now) {
			grant = grant.EndLease()
		}
		if index := slices.IndexFunc(held, func(other Grant) bool { return other.Until == grant.Until }); index >= 0 {
			held[index] = held[index].join(grant, now)
		} else {
			held = append(held, grant)
		}
	}
	return held
}

// IsLost reports whether the site counts at its rated power.
func (r *Row) IsLost() bool { return slices.Contains(r.Previous, UnlimitedGrant) }

// SetLost counts the site at its rated power until its next confirmation.
func (r *Row) SetLost(now units.UnixMilli) {
	r.RequireConfirmation(r.Version, now)
	r.Previous = []Grant{UnlimitedGrant}
}

// SetGrant counts a raise at once, and a lowering only after Confirm. version is that of the site's new envelope.
func (r *Row) SetGrant(next Grant, version lease.Version, now units.UnixMilli) {
	if !r.Current.isWithin(next, now) {
		r.RequireConfirmation(version, now)
		r.Previous = r.listHeld(now)
	}
	r.Current = next
}

// RequireConfirmation precedes a change of Previous or Departures, which only an envelope from version on can end.
func (r *Row) RequireConfirmation(version lease.Version, now units.UnixMilli) {
	if r.Version = version; r.IsConfirmed() {
		r.UnconfirmedSince = now
	}
}

// movePath keeps all that the site may hold counted in the scopes of its present path.
func (r *Row) movePath(path string, version lease.Version, now units.UnixMilli) {
	r.RequireConfirmation(version, now)
	for _, grant := range r.listHeld(now) {
		r.Departures = append(r.Departures, Departure{Path: r.Path, Grant: grant})
	}
	r.Path = path
}

// Confirm takes a site's statement that it keeps the envelope of Version, or a later one.
func (r *Row) Confirm() { r.Previous, r.Departures = nil, nil }

// Expire lowers the saved grant too, because the next renewal would otherwise revive it (L4).
func (r *Row) Expire() {
	r.editGrants(func(grant *Grant) { *grant = grant.EndLease() })
}

// LimitLease counts only the fallback allowances from end on.
func (r *Row) LimitLease(end units.UnixMilli) {
	r.editGrants(func(grant *Grant) { grant.Until = min(grant.Until, end) })
}

// shiftTimes follows a step of the calendar. A site ends its grant by its own clock.
func (r *Row) shiftTimes(step time.Duration) {
	r.UnconfirmedSince = r.UnconfirmedSince.Add(step)
	r.editGrants(func(grant *Grant) {
		if grant.Until != 0 && grant.Until != Never {
			grant.Until = grant.Until.Add(step)
		}
	})
}

func (r *Row) editGrants(edit func(*Grant)) {
	edit(&r.Current)
	r.Previous, r.Departures = slices.Clone(r.Previous), slices.Clone(r.Departures)
	for index := range r.Previous {
		edit(&r.Previous[index])
	}
	for index := range r.Departures {
		edit(&r.Departures[index].Grant)
	}
}

// GetEnvelopeAllowance returns Current for an envelope whose anchor was sent at anchorTime.
func (r *Row) GetEnvelopeAllowance(anchorTime units.UnixMilli) *lease.Allowance {
	result := &lease.Allowance{
		Leased:   r.Current.GetUsable(anchorTime).GetRange(),
		Fallback: r.Current.Fallback.GetRange(),
	}
	if until := r.Current.Until; anchorTime < until && until < anchorTime.Add(lease.Duration) {
		result.End = (until - anchorTime).GetOffset()
	}
	return result
}
