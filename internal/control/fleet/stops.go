package fleet

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Operations of stops.
const (
	OperationStop   Operation = "stop"
	OperationResume Operation = "resume"
)

// maxStopsPerScope bounds the state. A further stop of that scope joins the newest, because none is ever refused.
const maxStopsPerScope = 16

// StopID identifies a stop. The first is 1.
type StopID uint64

// StopRequest keeps every battery of Scope at rest (G3).
type StopRequest struct {
	Scope  scopetree.Scope
	Reason string
}

// Stop lasts until an operator resumes it. A site runs again once no stop contains it.
type Stop struct {
	StopRequest
	ID      StopID
	Actor   string
	SavedAt UnixMilli
}

// StopBook holds the stops that are in force, oldest first.
type StopBook struct {
	Open   []Stop
	LastID StopID
	// AdoptedSites are the sites of the stop with Scope.IsAdopted, in ascending order.
	AdoptedSites []units.SiteIndex `json:",omitempty"`
}

func (b *StopBook) isAdopted(site units.SiteIndex) bool {
	_, exists := slices.BinarySearch(b.AdoptedSites, site)
	return exists
}

// newSiteLookup returns a function that reports whether a site has a stop of its own. Most changes ask for one site, so
// only a second call builds a map of all stops.
func (b *StopBook) newSiteLookup() func(siteID string) bool {
	var isStopped map[string]bool
	var wasCalled bool
	return func(siteID string) bool {
		if !wasCalled {
			wasCalled = true
			return slices.ContainsFunc(b.Open, func(stop Stop) bool { return stop.Scope.SiteID == siteID })
		}
		if isStopped == nil {
			isStopped = make(map[string]bool, len(b.Open))
			for index := range b.Open {
				isStopped[b.Open[index].Scope.SiteID] = true
			}
		}
		return isStopped[siteID]
	}
}

// Find returns nil unless the stop is in force.
func (b *StopBook) Find(id StopID) *Stop {
	if index := slices.IndexFunc(b.Open, func(stop Stop) bool { return stop.ID == id }); index >= 0 {
		return &b.Open[index]
	}
	return nil
}

// AcceptsStops reports whether a change may stop or resume a scope.
func (s *State) AcceptsStops() bool { return s.isNewOrHasVersion6() }

// HasStop reports whether the site's newest envelope is the stop of a site that is out of service (S5).
func (s *Site) HasStop() bool { return s.StopVersion != lease.Version{} }

// GetStopKind returns the stop of the site's newest envelope.
func (s *Site) GetStopKind() lease.StopKind {
	switch {
	case s.HasStop():
		return lease.StopOutOfService
	case s.RestVersion != lease.Version{}:
		return lease.StopByOperator
	default:
		return lease.StopNone
	}
}

// updateStop makes a site's envelope follow its service state and the operators' stops. A renewal calls it too, for a
// site that left service before the cluster was upgraded.
func (t *transaction) updateStop(index units.SiteIndex) {
	site, row := &t.Sites[index], &t.Ledger.Rows[index]
	previous, isOutOfService := site.GetStopKind(), row.Service == escrow.OutOfService && t.StopsSitesOutOfService()
	t.updateRunStart(&site.StopVersion, isOutOfService)
	t.updateRunStart(&site.RestVersion, isOutOfService || row.IsBlocked)
	if site.GetStopKind() == previous {
		return
	}
	if site.GetStopKind() == lease.StopNone {
		site.RestAnchorTime = 0
	} else if previous == lease.StopNone && t.TracksPresence() {
		site.RestAnchorTime = site.AnchorTime
	}
	if site.GetStopKind() == lease.StopByOperator { // That spares the leader a second envelope for each site.
		site.Setpoint, site.Changes, site.Lapse = 0, nil, SavedLapse{}
	}
	t.issueEnvelope(index)
}

// updateRunStart keeps start at the version of the first entry since which a condition holds, or else at zero.
func (t *transaction) updateRunStart(start *lease.Version, holds bool) {
	if !holds {
		*start = lease.Version{}
	} else if *start == (lease.Version{}) {
		*start = t.Version
	}
}

// applyStops blocks those of sites that an open stop contains, and releases the others. A retired site gets no
// envelope, but may still follow its last one.
func (t *transaction) applyStops(sites iter.Seq[units.SiteIndex]) {
	if t.Stops.LastID == 0 {
		return
	}
	isSiteStopped, stoppedScopes := t.Stops.newSiteLookup(), map[int]bool{}
	for index := range t.Stops.Open {
		if stopped := &t.Stops.Open[index].Scope; stopped.SiteID == "" && !stopped.IsAdopted {
			scope, _ := t.FindScope(stopped.Path)
			stoppedScopes[scope] = true
		}
	}
	for site := range sites {
		isBlocked := stoppedScopes[scopetree.Fleet] || isSiteStopped(t.Sites[site].ID)
		for _, scope := range [...]int{t.GetSiteScope(site), t.GetNextScope(site)} {
			for ; scope != scopetree.Fleet && !isBlocked; scope = scopetree.GetParent(scope) {
				isBlocked = stoppedScopes[scope]
			}
		}
		t.Ledger.SetBlocked(site, isBlocked || t.Stops.isAdopted(site))
		if t.Ledger.Rows[site].State != escrow.Retired {
			t.updateStop(site)
		}
	}
}

// startStop lowers no reserve, so it needs no evidence. A repetition with the same reason joins the earlier stop.
func (t *transaction) startStop(change *Change, result *Result) *Refusal {
	if refusal := t.checkScope(change.Stop.Scope); refusal != nil {
		return refusal
	}
	result.Stop = t.openStop(*change.Stop, change.Actor)
	t.applyStops(t.ListSitesIn(change.Stop.Scope))
	return nil
}

// openStop returns the ID of a new stop, or of the one that request joins. It blocks no site.
func (t *transaction) openStop(request StopRequest, actor string) StopID {
	sameScopeCount := 0
	for _, stop := range t.Stops.Open {
		if stop.Scope != request.Scope {
			continue
		}
		if sameScopeCount++; sameScopeCount == maxStopsPerScope ||
			stop.Reason == request.Reason && stop.Actor == actor {
			return stop.ID
		}
	}
	t.Stops.LastID++
	t.Stops.Open = append(t.Stops.Open,
		Stop{StopRequest: request, ID: t.Stops.LastID, Actor: actor, SavedAt: t.command.Time})
	return t.Stops.LastID
}

// AdoptsEveryReportedStop reports whether a recovery also adopts the stop of a site that a saved stop blocks. A lost
// entry may have ended that one, and added another.
func (s *State) AdoptsEveryReportedStop() bool { return s.hasVersion7() }

// adoptOperatorStops keeps the sites stopped that enforce a stop at a recovery. They know neither its scope nor its
// reason, so all of them join one stop.
func (t *transaction) adoptOperatorStops() {
	sites := slices.DeleteFunc(slices.Clone(t.command.AdoptedOperatorStops), func(site units.SiteIndex) bool {
		row := &t.Ledger.Rows[site]
		return !row.AwaitsFloors || row.IsBlocked && !t.AdoptsEveryReportedStop() || row.State == escrow.Retired
	})
	if len(sites) == 0 {
		return
	}
	reason := "these sites enforced a stop that the recovered data lacks"
	if t.AdoptsEveryReportedStop() {
		reason = "these sites enforced a stop that the recovered data may lack"
	}
	if len(t.Stops.AdoptedSites) == 0 {
		t.openStop(StopRequest{Scope: scopetree.Scope{IsAdopted: true}, Reason: reason}, "recovery")
	}
	t.Stops.AdoptedSites = slices.Concat(t.Stops.AdoptedSites, sites)
	slices.Sort(t.Stops.AdoptedSites)
	t.Stops.AdoptedSites = slices.Compact(t.Stops.AdoptedSites)
	t.applyStops(slices.Values(sites))
	t.Schedules.Revision++ // A verdict that is in flight has not seen this stop (D4).
}

func (t *transaction) endStop(id StopID, result *Result) *Refusal {
	stop := t.Stops.Find(id)
	if stop == nil {
		return newRefusal(RefusedNotFound, "stop %d is not in force", id)
	}
	scope, sites := stop.Scope, slices.Collect(t.ListSitesIn(stop.Scope))
	t.Stops.Open = slices.DeleteFunc(t.Stops.Open, func(stop Stop) bool { return stop.ID == id })
	result.Stop, result.Warnings = id, t.describeStopsOf(scope)
	t.recordFreedScope(scope, result)
	if scope.IsAdopted {
		t.Stops.AdoptedSites = nil
	}
	t.applyStops(slices.Values(sites))
	return nil
}

// describeStopsOf returns a warning if a stop holds any site of scope at rest.
func (s *State) describeStopsOf(scope scopetree.Scope) []string {
	overlapping := slices.DeleteFunc(slices.Clone(s.Stops.Open), func(stop Stop) bool {
		switch {
		case scope.SiteID == "" && !scope.IsAdopted:
			return !s.Overlaps(stop.Scope, scope.Path)
		case stop.Scope.SiteID == "" && !stop.Scope.IsAdopted:
			return !s.Overlaps(scope, stop.Scope.Path)
		case scope.IsAdopted || stop.Scope.IsAdopted:
			site, _ := s.FindSite(cmp.Or(scope.SiteID, stop.Scope.SiteID))
			return !s.Stops.isAdopted(site)
		default:
			return stop.Scope != scope
		}
	})
	if len(overlapping) == 0 {
		return nil
	}
	warning := fmt.Sprintf("stop %d (%s) holds sites of this scope at 0 W", overlapping[0].ID, overlapping[0].Scope)
	if len(overlapping) > 1 {
		warning += fmt.Sprintf(", and so do %d further stops", len(overlapping)-1)
	}
	return []string{warning}
}

// warnOfStops adds a warning to the result of a new order or call.
func (t *transaction) warnOfStops(change *Change, result *Result) {
	switch {
	case len(t.Stops.Open) == 0 || result.Refusal != nil:
	case change.PlaceOrder != nil:
		result.Warnings = append(result.Warnings, t.describeStopsOf(scopetree.Scope{Path: change.PlaceOrder.Region})...)
	case change.PlaceCall != nil:
		result.Warnings = append(result.Warnings, t.describeStopsOf(scopetree.Scope{})...)
	}
}
