// Package controlplane is the logic of one node between the control log, its sites' sessions and the other nodes.
// It leaves no goroutine running and performs no I/O; package node and the deterministic simulation drive it.
package controlplane

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/center/feed"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/statehash"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Host is the environment of a Node.
type Host interface {
	ReadClocks() contact.Time
	DrawRandom() uint32
	// RequestPlan and RequestFlush ask for a call of PlanRounds or FlushRecords soon. They do not block.
	RequestPlan()
	RequestFlush()
	// SendBatches does not retain outgoing.
	SendBatches(outgoing []contact.Outgoing)
	// SendFeedMessage owns payload. It is called concurrently, and does not block.
	SendFeedMessage(to units.NodeID, payload []byte)
	ProposeCommand(term uint64, command *fleet.Command) error
	IsNodeRemoved(node units.NodeID) bool
	// HandleEntry and HandleLeaderReset run under the node's lock: after each entry, and whenever the leader's
	// volatile state, with its undecided changes, is discarded.
	HandleEntry(command *fleet.Command, effect *fleet.Effect)
	HandleLeaderReset()
	// AbandonChange runs under that lock too, for a change that the leader has discarded without a result.
	AbandonChange(abandoned *round.AbandonedChange)
}

// Node is safe for concurrent use, but one goroutine must call ApplyEntries and RestoreState, one FlushRecords,
// and one HandleBatches. Other users of Replica hold the lock.
type Node struct {
	sync.RWMutex
	*round.Engine
	// Sessions must be set, to a table whose Handler is this node, before any method but SetVoters is called.
	Sessions *session.Table
	// Publisher serves the gateways. The caller passes it their requests and the status of the control log.
	Publisher *feed.Publisher
	// CertificateEpoch is the recovery epoch in this node's certificate. The nodes of earlier epochs are removed.
	CertificateEpoch uint64

	// A change of State holds stateMutex too. Sessions take only that, so they never wait for a pass over the fleet.
	stateMutex sync.RWMutex
	// A change of Contacts.Records holds recordsMutex too. A copy of them takes only that, so it never waits for a plan.
	recordsMutex sync.RWMutex

	// entryMutex protects no data. PrioritizeEntries holds it.
	entryMutex sync.Mutex

	submissions submissionQueue

	clusterID lease.ClusterID
	host      Host
	logger    *slog.Logger

	// outboxMutex protects outbox, and streamsMutex streams. Whoever needs both takes streamsMutex first.
	outboxMutex, streamsMutex sync.Mutex
	outbox                    contact.Outbox
	streams                   *contact.Streams
	// decodedRecords is the buffer of decodeBatches.
	decodedRecords []contact.StatusRecord
	// ownRecords is a buffer, and outboxCursor marks what Contacts has of outbox. Only FlushRecords uses them.
	ownRecords   []contact.StatusRecord
	outboxCursor uint64
	// probeToken is that of a probe for the next FlushRecords, or 0.
	probeToken atomic.Uint64
	// siteProbes holds those for the next FlushRecords, or nil.
	siteProbes atomic.Pointer[contact.SiteProbes]
	// overloadedUntil and leaderOverloadedUntil are the units.Instant at which an overload of this node, and one that the
	// leader has reported, ends.
	overloadedUntil, leaderOverloadedUntil atomic.Int64
	// invalidInputLog limits the log records about invalid batches.
	invalidInputLog rate.Sometimes
	// timeConverter holds the contact.TimeConverter of the newest FlushRecords.
	timeConverter  atomic.Value
	lastHashPeriod fleet.UnixMilli
	hasher         statehash.Hasher[*fleet.State]

	stallMetrics atomic.Value
}

// New returns a node with the state of a new cluster.
func New(clusterID lease.ClusterID, contacts *contact.Exchange, host Host, logger *slog.Logger) *Node {
	n := &Node{
		Engine: round.NewEngine(contacts), clusterID: clusterID, host: host, logger: logger,
		invalidInputLog: rate.Sometimes{Interval: time.Second},
	}
	n.streams = contact.NewStreams(contacts, &n.outbox)
	n.Publisher = feed.NewPublisher(feed.PublisherConfig{
		ClusterID: clusterID, ReadState: n.readState, Send: host.SendFeedMessage,
	})
	return n
}

func (n *Node) readState(read func(*fleet.State)) {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	read(n.State)
}

// GetPresentView returns a view that is valid while the caller holds the lock.
func (n *Node) GetPresentView() *round.View { return n.GetView(n.host.ReadClocks()) }

// RequestPlan is called after a change of the leader's input.
func (n *Node) RequestPlan() { n.host.RequestPlan() }

// RestoreState replaces the state with a snapshot. Connected sites get their envelopes with the next renewal.
func (n *Node) RestoreState(state *fleet.State) {
	n.Lock()
	defer n.Unlock()
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.setLeaderTerm(0)
	n.recordSnapshot(state)
	n.deliverChanges(nil, state.ListRevokedSites(n.State), nil)
	n.recordsMutex.Lock()
	n.Restore(state, n.host.ReadClocks().Now)
	n.recordsMutex.Unlock()
	n.Publisher.RestoreState(state)
}

// SetLeadership passes on the status of the control log.
func (n *Node) SetLeadership(isLeader bool, term uint64) {
	n.Lock()
	defer n.Unlock()
	if !isLeader {
		n.setLeaderTerm(0)
	} else if n.GetLeaderTerm() != term {
		n.setLeaderTerm(term)
	}
}

// setLeaderTerm discards the leader's volatile state, and leads term unless it is 0. The caller holds the lock.
func (n *Node) setLeaderTerm(term uint64) {
	n.host.HandleLeaderReset()
	n.StopLeading()
	if term != 0 {
		n.StartLeading(term, n.host.DrawRandom(), n.host.ReadClocks().Now)
		n.host.RequestPlan()
		n.host.RequestFlush()
	}
}

// PlanRounds proposes the leader's next entries, and returns the latest time for the next call, or 0.
// If the log refuses one, the leader forgets its rounds in flight, and waiting requests are repeated.
func (n *Node) PlanRounds() (wakeAt units.Instant, err error) {
	n.lockAfterEntries()
	lockedAt := tracing.ReadTime()
	n.submissions.runSteps()
	term, plan := n.GetLeaderTerm(), n.Plan(n.host.ReadClocks())
	for _, change := range n.TakeAbandonedChanges() {
		n.host.AbandonChange(&change)
	}
	n.Unlock()
	traceStep(history.SpanPlan, lockedAt)
	for _, command := range plan.Commands {
		span := history.Span{Kind: history.SpanPropose, Start: tracing.ReadTime(), Count: len(command.Setpoints)}
		if err := n.host.ProposeCommand(term, command); err != nil {
			n.restartLeader(term)
			return 0, fmt.Errorf("propose a round in term %d: %w", term, err)
		}
		span.End = tracing.ReadTime()
		traceCommand(span, command)
	}
	if plan.ProbeToken != 0 {
		n.probeToken.Store(plan.ProbeToken)
		n.host.RequestFlush()
	}
	if probes := plan.SiteProbes; len(probes) > 0 {
		n.siteProbes.Store(&probes)
		n.host.RequestFlush()
	}
	return plan.WakeAt, nil
}

func (n *Node) restartLeader(term uint64) {
	n.Lock()
	defer n.Unlock()
	if n.GetLeaderTerm() == term {
		n.setLeaderTerm(term)
	}
}
