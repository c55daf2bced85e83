package fleet

import (
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// Operations of limits.
const (
	OperationSetLimit         Operation = "set_limit"
	OperationRemoveLimit      Operation = "remove_limit"
	OperationReleaseAllowance Operation = "release_allowance"
)

// These bound the state.
const (
	MaxLimitCount     = 20_000
	maxTotalStepCount = 1_000_000
)

// AcceptsLimits reports whether a change may set a limit, and a command may have allowances.
func (s *State) AcceptsLimits() bool { return s.isNewOrHasVersion6() }

// FindLimit returns nil unless a limit has the given name.
func (s *State) FindLimit(name string) *allowance.SavedLimit {
	if index, exists := s.Limits.FindLimit(name); exists {
		return &s.Limits.Limits[index]
	}
	return nil
}

// datesLoweredLimits reports whether a limit may have a LoweredAt.
func (s *State) datesLoweredLimits() bool { return s.hasVersion7() }

// setLimit changes no floor and no share, so it needs no evidence (G3).
func (t *transaction) setLimit(change *Change, result *Result) *Refusal {
	book, limit := &t.Limits, change.SetLimit
	if refusal := t.checkScope(limit.Scope); refusal != nil {
		return refusal
	}
	index, exists := book.FindLimit(limit.Name)
	if exists {
		if refusal := t.checkLimitReplacement(change, &book.Limits[index].Limit); refusal != nil {
			return refusal
		}
	}
	stepCount := len(limit.Steps)
	for other := range book.Limits {
		if !exists || other != index {
			stepCount += len(book.Limits[other].Steps)
		}
	}
	switch {
	case !exists && len(book.Limits) >= MaxLimitCount:
		return newRefusal(RefusedCapacity, "%d limits are in force, which is the maximum", MaxLimitCount)
	case stepCount > maxTotalStepCount:
		return newRefusal(RefusedCapacity, "all limits would have %d steps, expected at most %d; send shorter files",
			stepCount, maxTotalStepCount)
	case !exists:
		book.Limits = slices.Insert(book.Limits, index, allowance.SavedLimit{})
	}
	keepsSites := exists && book.Limits[index].Scope == limit.Scope
	var loweredAt UnixMilli
	if previous := &book.Limits[index]; keepsSites && t.datesLoweredLimits() &&
		!limit.IsEverBelow(&previous.Limit, t.command.Time) {
		loweredAt = previous.GetLoweredAt()
	}
	book.Limits[index] = allowance.SavedLimit{
		Limit: *limit, Actor: change.Actor, SavedAt: t.command.Time, Version: t.Version, LoweredAt: loweredAt,
	}
	if limit.BoundsImport {
		t.Economics.ImportBound.LimitName = limit.Name
	}
	if result.Limit = limit.Name; keepsSites && !t.changesLimitedSites {
		t.updateDeliverableReserves(slices.Values(book.ListPositions(index)))
	} else {
		t.changesLimitedSites = true
	}
	t.recordLimitChange()
	return nil
}

func (t *transaction) removeLimit(name string, result *Result) *Refusal {
	index, exists := t.Limits.FindLimit(name)
	if !exists {
		return newRefusal(RefusedNotFound, "limit %q does not exist", name)
	}
	t.recordFreedScope(t.Limits.Limits[index].Scope, result)
	t.Limits.Limits = slices.Delete(t.Limits.Limits, index, index+1)
	result.Limit, t.changesLimitedSites = name, true
	t.recordLimitChange()
	return nil
}

// releaseAllowance takes an operator's statement that a site is disconnected from the grid. No limit counts
// it then, and no stop lists it as retired or departed (G1).
func (t *transaction) releaseAllowance(id string) *Refusal {
	site, exists := t.FindSite(id)
	row := t.Limits.FindRow(site)
	switch {
	case !exists:
		return newRefusal(RefusedNotFound, "site %q does not exist", id)
	case row == nil && (!t.TracksPresence() ||
		t.Ledger.Rows[site].State != escrow.Retired && len(t.Sites[site].FormerPaths) == 0 && !t.Sites[site].IsChangingGroup()):
		return newRefusal(RefusedNotFound, "site %q has no allowance", id)
	case t.Ledger.Rows[site].State == escrow.Leased:
		return newRefusal(RefusedConflict, "site %q has a lease; release its allowance once that has expired", id)
	}
	releaseRow(row)
	t.Sites[site].IsArrivalReleased = t.TracksPresence() && t.Sites[site].IsChangingGroup()
	t.Sites[site].FormerPaths, t.Sites[site].IsDisconnected = nil, t.Ledger.Rows[site].State == escrow.Retired
	t.changesLimitedSites = true
	t.issueAllowance(site)
	t.recordLimitChange()
	return nil
}

// releaseRow counts no power for row, which may be nil.
func releaseRow(row *allowance.Row) {
	if row != nil {
		row.Current = allowance.Grant{}
		row.Confirm()
	}
}

func (t *transaction) recordLimitChange() {
	t.Limits.Revision++
	t.Schedules.Revision++ // A verdict that is in flight has not seen this change (D4).
}

// GetUndeliverableReserve returns the enforced reserve that the limit at index, or another limit or a stop of its sites,
// keeps from the grid.
func (s *State) GetUndeliverableReserve(index int) (energy units.WattHours) {
	for _, position := range s.Limits.ListPositions(index) {
		energy += s.Ledger.Rows[s.Limits.Rows[position].Site].GetUndeliverable()
	}
	return energy
}
