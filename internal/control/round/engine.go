// Package round holds a node's control logic between the replicated log and the network: it applies
// entries and, on the leader, plans the next ones. It performs no I/O and reads no clock.
package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Engine is the control state of one node. It is not safe for concurrent use.
type Engine struct {
	State    *fleet.State
	Contacts *contact.Exchange
	// Agreement holds the versions and state hashes of the other nodes.
	Agreement contact.Agreement
	// ScanLimits, unless zero, replaces defaultScanLimits.
	ScanLimits ScanLimits
	// MaxTimetableBytes, unless zero, replaces defaultMaxTimetableBytes.
	MaxTimetableBytes int
	// MinProbeInterval, if it is at least a report interval, gives a small fleet the contact checks of a large one.
	MinProbeInterval time.Duration
	StallMetrics     StallMetrics

	// anchorAppliedAt holds the local time at which each site's newest anchor was first applied (L3).
	anchorAppliedAt []units.Instant
	outages         outageClock
	recentRounds    recentRounds
	// previousTermEnd is the time of the last entry before the newest term, if this replica has applied it.
	previousTermEnd fleet.UnixMilli
	// evidenceVersion is that of the newest applied entry with the evidence of a contact check.
	evidenceVersion lease.Version
	// evidenceEntryTerm is the term of that entry.
	evidenceEntryTerm uint64
	// leader is nil unless this node leads.
	leader *leader
	// supplyRevision counts the requests that may have changed a floor or a limit, and so outdate a supply.
	supplyRevision uint64
	// requestCount counts all applied requests.
	requestCount uint64
}

// NewEngine returns an Engine with the state of a new cluster.
func NewEngine(contacts *contact.Exchange) *Engine {
	return &Engine{State: fleet.NewState(), Contacts: contacts}
}

// Restore replaces the state with a snapshot. Its anchors count as applied now (L3).
func (r *Engine) Restore(state *fleet.State, now units.Instant) {
	r.State, r.anchorAppliedAt, r.recentRounds, r.leader = state, nil, nil, nil
	r.supplyRevision++
	r.Contacts.SetSavedCalendar(state.Calendar.GetSaved())
	r.growToSiteCount(now)
}

func (r *Engine) growToSiteCount(now units.Instant) {
	for len(r.anchorAppliedAt) < len(r.State.Sites) {
		r.anchorAppliedAt = append(r.anchorAppliedAt, now)
	}
	r.Contacts.Grow(len(r.State.Sites))
	r.Contacts.SetAppliedIndex(r.State.Version.Index)
}

// Apply applies the committed command at index and term.
func (r *Engine) Apply(index, term uint64, command *fleet.Command, now units.Instant) fleet.Effect {
	if r.leader != nil && r.leader.tasks.isRunning {
		r.leader.tasks.splitInputs.recordLeases(r.State, command)
	}
	if r.State.SavesTerms() && r.State.Calendar.Term != term {
		r.previousTermEnd = r.State.Calendar.Time
	}
	effect := r.State.Apply(index, term, command)
	r.Contacts.SetSavedCalendar(r.State.Calendar.GetSaved())
	r.growToSiteCount(now)
	r.requestCount += uint64(len(command.Requests))
	if len(command.Requests) > 0 && command.Kind != fleet.KindDispatch || command.Call.ID != 0 {
		r.supplyRevision++
	}
	if len(command.Setpoints) > 0 || len(command.Lapses) > 0 {
		r.recentRounds.add(appliedRound{version: r.State.Version, appliedAt: now, command: command})
	}
	for _, site := range effect.Renewed {
		r.anchorAppliedAt[site] = now
		r.outages.recordRenewal(now)
	}
	if command.HasEvidence() {
		r.evidenceVersion, r.evidenceEntryTerm = r.State.Version, term
		if r.leader != nil {
			r.leader.markChanged(r.leader.allocation.sitesWithKeptFloors...)
		}
	}
	if r.leader != nil {
		r.leader.handleApplied(command, effect, now)
	}
	return effect
}

// StartLeading makes this replica plan rounds. It must have applied an entry of term.
func (r *Engine) StartLeading(term uint64, random uint32, now units.Instant) {
	r.Contacts.StartLeading(now)
	r.leader = newLeader(r, term, random, now)
}

// StopLeading discards all undecided changes. A lowering is never carried into another term (E5).
func (r *Engine) StopLeading() {
	r.leader = nil
	r.StallMetrics.AvoidedNodeCount = 0
	r.Contacts.StopLeading()
}

// GetLeaderTerm returns the term in which this replica leads, or 0.
func (r *Engine) GetLeaderTerm() uint64 {
	if r.leader == nil {
		return 0
	}
	return r.leader.term
}

// GetInformedTerm is GetLeaderTerm, but 0 while a new leader lacks the statuses of a running node. Until then live
// sites would look silent, so nothing may be planned, shown or recorded from them.
func (r *Engine) GetInformedTerm(now units.Instant) uint64 {
	if r.Contacts.IsAwaitingRecords(now) {
		return 0
	}
	return r.GetLeaderTerm()
}

// Submit queues a change for the next Plan. It returns false if this replica does not lead.
// The result appears in the Effect of a later Apply, unless leadership ends first.
func (r *Engine) Submit(change fleet.Change) bool {
	if r.leader != nil {
		r.leader.submit(change)
	}
	return r.leader != nil
}

// AbandonedChange is a lowering that the leader has discarded without a log entry.
type AbandonedChange struct {
	Change fleet.Change
	// Split describes the split that forbids the change. It is empty if the contact check timed out.
	Split string
}

// TakeAbandonedChanges returns the changes that Plan has discarded without a result since the previous call.
func (r *Engine) TakeAbandonedChanges() (changes []AbandonedChange) {
	if r.leader != nil {
		changes, r.leader.checks.abandoned = r.leader.checks.abandoned, nil
	}
	return changes
}

// Plan returns the leader's next actions. Call it after each Submit, Apply and batch of records, and at its WakeAt.
func (r *Engine) Plan(at contact.Time) Proposal {
	if r.GetInformedTerm(at.Now) == 0 || !r.Contacts.AdjustCalendar(at, r.State.Calls.GetActive() == nil) {
		return Proposal{}
	}
	return r.leader.planWithVersion(r.GetView(at))
}

// HasPlanned reports whether this replica leads, and has planned a round in its term.
func (r *Engine) HasPlanned() bool { return r.leader != nil && r.leader.nextScanAt != 0 }
