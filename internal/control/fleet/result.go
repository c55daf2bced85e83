package fleet

import (
	"errors"
	"fmt"
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// RefusalCode classifies a refusal.
type RefusalCode string

// Values of RefusalCode.
const (
	RefusedSplit      RefusalCode = "split"
	RefusedNoContact  RefusalCode = "no_contact"
	RefusedCapacity               = RefusalCode(refusal.Capacity)
	RefusedCommitment RefusalCode = "commitment"
	RefusedNotFound               = RefusalCode(refusal.NotFound)
	RefusedConflict               = RefusalCode(refusal.Conflict)
	RefusedInvalid                = RefusalCode(refusal.Invalid)
)

// Refusal is the reason why a change, or one site's part of it, was not saved.
type Refusal struct {
	// Site is empty if the refusal concerns no single site.
	Site   string
	Code   RefusalCode
	Reason string
	// Fit is set for a schedule that the fleet cannot deliver.
	Fit *ScheduleFit `json:",omitempty"`
}

func newRefusal(code RefusalCode, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

// convertRefusal converts a *refusal.Error, which the parts of the state return. It returns nil for a nil error.
func convertRefusal(err error) *Refusal {
	if err == nil {
		return nil
	}
	code := RefusedInvalid
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		code = RefusalCode(refused.Code)
	}
	return &Refusal{Code: code, Reason: err.Error()}
}

// convertLedgerError returns nil for a nil error.
func convertLedgerError(err error) *Refusal {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, escrow.ErrCapacity):
		return newRefusal(RefusedCapacity, "%v", err)
	default:
		return newRefusal(RefusedCommitment, "%v", err)
	}
}

// Result is the saved outcome of a change.
type Result struct {
	Key string
	// Actor owns Key. It is empty in a result from before cluster version 3, when all actors shared their keys.
	Actor string
	// Digest is a hash of the change. It detects the reuse of Key for another change.
	Digest uint64
	// Fingerprint is that of the change. A change with the same one is a repetition, whatever its Digest.
	Fingerprint uint64

	Version lease.Version
	Time    UnixMilli
	// Refusal is set if nothing was saved.
	Refusal *Refusal
	// SiteRefusals lists the refused sites of a change that is decided site by site.
	SiteRefusals []Refusal
	// Sites lists the sites that the change added, or whose floors it saved.
	Sites []units.SiteIndex
	// Order is the order that the change placed or cancelled.
	Order OrderID
	// Call is the standby call that the change placed or ended.
	Call CallID
	// Raise is the temporary raise that the change started or ended.
	Raise RaiseID
	// Stop is the stop that the change started, joined or ended.
	Stop StopID `json:",omitempty"`
	// Limit is the name of the limit that the change set or removed.
	Limit string `json:",omitempty"`
	// FreedScope is that of the stop or the limit that the change ended. See State.ListFreedSites.
	FreedScope scopetree.Scope `json:",omitzero"`
	// Award is the award that the change saved or withdrew.
	Award AwardID `json:",omitempty"`
	// LoweredCount is the number of sites at which SetReserves lowered a floor.
	LoweredCount int
	// Schedule is the schedule that the change saved or withdrew. Warnings are those of its Admission.
	Schedule ScheduleID
	Warnings []string
	// Operation is the name of the change's operation, such as "place_order".
	Operation Operation
	// Writes lists the values that the change set.
	Writes []Write
	// Interruption is the order that, when the change was saved, was due to cut the placed order short.
	Interruption Interruption
	// IsOutdated marks a signal's value that was ignored for its sequence. It needs State.ReportsOutdatedValues.
	IsOutdated bool `json:",omitempty"`
}

// countItems returns the size of the result's lists.
func (r *Result) countItems() int {
	rangeCount := 0
	for _, write := range r.Writes {
		rangeCount += len(write.Items)
	}
	return max(len(r.Sites), rangeCount) + len(r.SiteRefusals)
}

// Operation names the kind of a change.
type Operation string

// Values of Operation.
const (
	OperationAddSites    Operation = "add_sites"
	OperationRetireSite  Operation = "retire_site"
	OperationSetReserves Operation = "set_reserves"
	OperationSetSettings Operation = "set_settings"
	OperationRebalance   Operation = "rebalance"
	OperationPlaceOrder  Operation = "place_order"
	OperationCancelOrder Operation = "cancel_order"

	OperationAcknowledgeAlarm Operation = "acknowledge_alarm"
)

const (
	// maxResultCount and maxResultSiteCount bound the results kept for idempotency, and the sites that they list.
	maxResultCount     = 100_000
	maxResultSiteCount = 2_000_000
	// maxSignalResultCount bounds the results of signal values.
	maxSignalResultCount = 10_000
)

// ResultLog holds the newest results, oldest first.
type ResultLog struct {
	Results []*Result
	// SignalResults holds those of signal values, which are too frequent to share the bounds of the others.
	SignalResults []*Result

	// byKey holds the results of all actors under each key, oldest first.
	byKey     map[string][]*Result
	siteCount int
}

// Find returns the newest result that any actor saved under key, or nil. The caller must not modify it.
func (l *ResultLog) Find(key string) *Result {
	if results := l.byKey[key]; len(results) > 0 {
		return results[len(results)-1]
	}
	return nil
}

// FindForActor returns the result that actor saved under key, or else one whose actor is unknown, or nil.
func (l *ResultLog) FindForActor(actor, key string) *Result {
	for _, result := range slices.Backward(l.byKey[key]) {
		if result.Actor == actor || result.Actor == "" {
			return result
		}
	}
	return nil
}

// FindResult returns the result that decides change without executing it, or nil. Each actor has its own idempotency
// keys, so that none can block another's request (R3). A result without an actor is matched by its digest.
func (s *State) FindResult(change *Change) *Result {
	result := s.Results.FindForActor(change.Actor, change.Key)
	if result == nil || result.Actor == change.Actor || !s.SavesResultActors() {
		return result
	}
	if digest, _ := change.ComputeDigest(); digest != result.Digest {
		return nil
	}
	return result
}

func (l *ResultLog) add(result *Result) {
	l.appendResult(&l.Results, result)
	l.siteCount += result.countItems()
	for len(l.Results) > maxResultCount || l.siteCount > maxResultSiteCount {
		l.siteCount -= l.Results[0].countItems()
		l.removeOldest(&l.Results)
	}
}

func (l *ResultLog) addSignalResult(result *Result) {
	l.appendResult(&l.SignalResults, result)
	if len(l.SignalResults) > maxSignalResultCount {
		l.removeOldest(&l.SignalResults)
	}
}

func (l *ResultLog) appendResult(results *[]*Result, result *Result) {
	if l.byKey == nil {
		l.byKey = map[string][]*Result{}
	}
	*results, l.byKey[result.Key] = append(*results, result), append(l.byKey[result.Key], result)
}

func (l *ResultLog) removeOldest(results *[]*Result) {
	oldest := (*results)[0]
	(*results)[0], *results = nil, (*results)[1:]
	l.byKey[oldest.Key] = slices.DeleteFunc(l.byKey[oldest.Key], func(result *Result) bool { return result == oldest })
	if len(l.byKey[oldest.Key]) == 0 {
		delete(l.byKey, oldest.Key)
	}
}
