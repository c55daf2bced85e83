package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// OperationStartSignal is the Operation of a signal value. Only the first of a run is audited.
const OperationStartSignal Operation = "start_signal"

// SignalValue is one value of a regulation signal.
type SignalValue struct {
	// Region is empty for the fleet.
	Region string `json:",omitempty"`
	Power  units.Watts
	// Timeout is the time after which the signal returns to zero unless another value follows (D4).
	Timeout time.Duration
	// Source and Sequence keep a client's delayed value from replacing its newer one.
	Source   string `json:",omitempty"`
	Sequence uint64 `json:",omitempty"`
	// TakesSoldEnergy lets the value spend the energy of open schedules (D4).
	TakesSoldEnergy bool `json:",omitempty"`
	// Award is empty, or the name of the award to whose base the value adds (C1). It needs State.AcceptsAwards.
	Award string `json:",omitempty"`
}

// Signal is the newest value of one scope.
type Signal struct {
	SignalValue
	// Scope is the index of Region, or dispatch.FleetRegion.
	Scope int
	// AwardID is that of Award, or 0.
	AwardID AwardID
	// Key and Actor are those of the value's change.
	Key, Actor string
	// StartedAt is the time of the first value since the signal last expired or changed its actor.
	StartedAt, SavedAt UnixMilli
	IsExpired          bool
	// Version is that of the entry that saved the value. It is zero before cluster version 3.
	Version lease.Version
	// DirectionsChangedAt is the time of the newest value that started the signal, or changed a direction beside other
	// trades. It is zero before cluster version 3.
	DirectionsChangedAt UnixMilli
	// EarlierSources holds the sources whose values another source has replaced, oldest first.
	// It is empty before cluster version 4.
	EarlierSources []SignalSource
}

// SignalSource is the sequence and the time of a source's newest value.
type SignalSource struct {
	Source   string
	Sequence uint64
	SavedAt  UnixMilli
}

const (
	// maxValueDelay is the time for which a source's sequence is remembered. It exceeds the lifetime of any request.
	maxValueDelay         = time.Minute
	maxEarlierSourceCount = 16
)

// ExpiresSignalSequences reports whether the present source of a signal may restart its sequence after maxValueDelay.
func (s *State) ExpiresSignalSequences() bool { return s.hasVersion7() }

// ReportsOutdatedValues reports whether the result of a value that is ignored for its sequence says so.
func (s *State) ReportsOutdatedValues() bool { return s.hasVersion7() }

// isOutdated reports whether the source of value has sent a newer one.
func (s *Signal) isOutdated(value *SignalValue, now UnixMilli, expiresSequences bool) bool {
	if value.Source == s.Source {
		return value.Source != "" && value.Sequence < s.Sequence &&
			(!expiresSequences || now < s.SavedAt.Add(maxValueDelay))
	}
	return slices.ContainsFunc(s.EarlierSources, func(earlier SignalSource) bool {
		return earlier.Source == value.Source && value.Sequence < earlier.Sequence &&
			now < earlier.SavedAt.Add(maxValueDelay)
	})
}

// rememberSource precedes the replacement of the value by one of nextSource. A projection may share EarlierSources.
func (s *Signal) rememberSource(nextSource string) {
	if nextSource == s.Source {
		return
	}
	isNext := func(earlier SignalSource) bool { return earlier.Source == nextSource }
	sources := slices.DeleteFunc(slices.Clone(s.EarlierSources), isNext)
	if s.Source != "" {
		sources = append(sources, SignalSource{s.Source, s.Sequence, s.SavedAt})
	}
	s.EarlierSources = sources[max(len(sources)-maxEarlierSourceCount, 0):]
}

// GetExpiry returns the time at which the signal returns to zero.
func (s *Signal) GetExpiry() UnixMilli { return s.SavedAt.Add(s.Timeout) }

// Signals holds one element for each scope that has ever had a signal, and one for each recent award that has. That of a group is removed after its expiry.
type Signals []Signal

// mergeNextChange returns the earlier of next and the first expiry.
func (s Signals) mergeNextChange(next UnixMilli) UnixMilli {
	for _, signal := range s {
		if !signal.IsExpired {
			next = selectEarlier(next, signal.GetExpiry())
		}
	}
	return next
}

func (s Signals) advance(now UnixMilli) {
	for index := range s {
		s[index].IsExpired = s[index].IsExpired || s[index].GetExpiry() <= now
	}
}

// rewindSignals restarts the timeout of each value that was saved after the command's time. A step back of the
// calendar time would otherwise keep an unrefreshed signal running for the length of that step (D4).
func (t *transaction) rewindSignals() {
	for index := range t.Signals {
		if signal := &t.Signals[index]; !signal.IsExpired && t.command.Time < signal.SavedAt {
			signal.StartedAt, signal.SavedAt = min(signal.StartedAt, t.command.Time), t.command.Time
		}
	}
}

// applySignalValue saves a value in place of the previous one.
func (t *transaction) applySignalValue(change *Change, result *Result) {
	value, now := change.SetSignal, t.command.Time
	scope, awardID, refusal := t.findSignalSource(value)
	_, tokenRefusal := t.checkTokenLimits(change)
	result.Operation, result.Refusal = OperationStartSignal, cmp.Or(tokenRefusal, refusal)
	if result.Refusal != nil {
		t.Audit.AddChange(change, result, nil)
		return
	}
	t.Signals = slices.DeleteFunc(t.Signals, func(signal Signal) bool {
		return scopetree.IsGroup(signal.Scope) && signal.IsExpired &&
			signal.GetExpiry().Add(maxValueDelay) < min(now, t.SignalsRecordedUntil)
	})
	t.removeEndedAwardSignals()
	index := slices.IndexFunc(t.Signals, func(signal Signal) bool {
		return signal.Scope == scope && signal.AwardID == awardID
	})
	if index < 0 {
		index = len(t.Signals)
		t.Signals = append(t.Signals, Signal{Scope: scope, AwardID: awardID, IsExpired: true})
	}
	signal := &t.Signals[index]
	if change.Key == signal.Key && (change.Actor == signal.Actor || !t.SavesResultActors()) {
		return
	}
	if signal.isOutdated(value, now, t.ExpiresSignalSequences()) {
		result.IsOutdated = t.ReportsOutdatedValues()
		return
	}
	if signal.IsExpired || signal.Actor != change.Actor {
		var previous []Change
		if !signal.IsExpired {
			previous = []Change{{SetSignal: &signal.SignalValue}}
		}
		signal.StartedAt = now
		t.Audit.AddChange(change, result, previous)
	}
	t.recordSignals(signal, now)
	directions := t.listDirections(now)
	if t.DeduplicatesSignals() {
		signal.rememberSource(value.Source)
	}
	signal.SignalValue, signal.Key, signal.Actor = *value, change.Key, change.Actor
	signal.SavedAt, signal.IsExpired = now, false
	if t.SavesSignalVersions() {
		signal.Version = t.Version
		if !slices.Equal(directions, t.listDirections(now)) {
			signal.DirectionsChangedAt = now
		}
	}
}
