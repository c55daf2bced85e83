// Package contact tracks the newest live status of every site, and carries those statuses from the
// node that holds a site's connection to the leader. Nothing in it is replicated or durable.
package contact

import (
	"time"

	"zephra.example/zephra/internal/platform/largeslice"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Timeout is the age of Record.ContactAt beyond which a site is unreachable (L6). A report echoes the
// answer to the previous report, so a healthy site reaches two report intervals plus a round trip.
const Timeout = 3 * lease.ReportInterval

// StatusRecord is a site's newest status. Its instants are on the clock of the node that holds the Record.
// They are lower bounds, so ages are never understated (T4).
type StatusRecord struct {
	Site   units.SiteIndex
	Status wire.Status
	// Node received the status. Disconnected is set once that connection has ended.
	Node         units.NodeID
	Disconnected bool
	Closure      Closure
	// IsOverdue is set once Node has missed the site's next report, or its acknowledgement of an envelope.
	IsOverdue bool
	// SampledAt is when the site read its battery, ContactAt when Node sent the message that the
	// status echoes, and ReceivedAt when the status reached Node.
	SampledAt, ContactAt, ReceivedAt units.Instant
	// EchoDelay is how much earlier the status's own echo would put SampledAt than its connection's best echo does.
	EchoDelay time.Duration
	// IsUndated is set while the connection's round trips leave SampledAt too uncertain to be shown as a timestamp.
	IsUndated bool
	Meter     Meter
	// Controller is from the Hello of the session.
	Controller wire.Controller
	// driftMargin is the amount by which Exchange.Receive lowered those instants for a drift that is usually absent.
	driftMargin time.Duration
	// relayedAt is the local time at which the record arrived from another node, and so an upper bound of ReceivedAt.
	relayedAt units.Instant
	// Table.Store sets clockOffset, and isSpareClosed if the site's host closed the spare connection after the status.
	clockOffset   clockOffset
	isSpareClosed bool
}

// NewStatusRecord returns the record of a status that node received at now.
func NewStatusRecord(site units.SiteIndex, node units.NodeID, status *wire.Status, now units.Instant) StatusRecord {
	return StatusRecord{
		Site: site, Status: *status, Node: node,
		SampledAt: status.Echo.ComputeEarliest(status.SampledAt), ContactAt: status.Echo.Stamp, ReceivedAt: now,
	}
}

// IsKnown reports whether any status of the site has arrived.
func (r *StatusRecord) IsKnown() bool { return r.Node != 0 }

// IsReachable reports whether the site has had recent two-way contact, and is not known to have left since (L6).
func (r *StatusRecord) IsReachable(now units.Instant) bool {
	return r.IsKnown() && r.Closure == ClosureInconclusive && now.Sub(r.ContactAt) < Timeout
}

// GetRoundTrip returns an upper bound of the round trip between Node and the site.
func (r *StatusRecord) GetRoundTrip() time.Duration {
	return r.ReceivedAt.Sub(r.SampledAt) + r.EchoDelay
}

// HasLease reports whether the lease in the status has yet to end.
func (r *StatusRecord) HasLease(now units.Instant) bool {
	return r.Status.Mode == wire.ModeLeased && now.Sub(r.SampledAt) < r.Status.LeaseEnd.Sub(r.Status.SampledAt)
}

// BoundReadingAge returns an upper bound of the age of one of the site's stored readings (T4).
// calendarAge is the age according to the reading's corrected timestamp. It is needed only for a reading
// of another boot, because the site's monotonic clock restarts if its host did. There is no bound until the
// site has reported since the whole center last started: no monotonic clock spans that restart. Nor is there
// one for a reading with wire.FlagTimeEstimated.
func (r *StatusRecord) BoundReadingAge(
	reading *wire.Reading,
	calendarAge time.Duration,
	now units.Instant,
) (age time.Duration, isBounded bool) {
	if !r.IsKnown() || reading.Flags&wire.FlagTimeEstimated != 0 {
		return 0, false
	}
	earliest := lease.Echo{Stamp: r.SampledAt, ReceivedAt: r.Status.SampledAt}.ComputeEarliest(reading.SampledAt)
	if reading.BootID != r.Status.Anchor.BootID {
		earliest = min(
			earliest,
			lease.Echo{Stamp: now, ReceivedAt: now}.ComputeEarliest(now.Add(-calendarAge-fleetTimeError)),
		)
	}
	return now.Sub(earliest), true
}

func (r *StatusRecord) supersedes(stored *StatusRecord) bool {
	switch {
	case !stored.IsKnown():
		return true
	case r.Status.Anchor.BootID != stored.Status.Anchor.BootID:
		return r.ContactAt > stored.ContactAt
	case r.ContactAt > max(stored.ReceivedAt, stored.relayedAt) && r.Status.Sequence < stored.Status.Sequence:
		return true // The status echoes a message that followed the stored one, whose sequence is therefore false (R5).
	case r.Status.Sequence == stored.Status.Sequence:
		return r.Disconnected && r.Closure >= stored.Closure
	default:
		return r.Status.Sequence > stored.Status.Sequence
	}
}

// Table holds one Record for each site, by site index.
type Table struct {
	Records []StatusRecord
	// Revisions counts the changes of each of Records, so that a copy of them can be updated.
	Revisions []uint32
	// siteCount is the size of the fleet.
	siteCount int
	// isGateway is set if the table stays empty.
	isGateway bool
	// changed lists the sites for TakeChangedSites, whose previous results are taken and takenRoutine.
	changed, taken, takenRoutine []units.SiteIndex
	// changeKinds is by site index.
	changeKinds []changeKind
	// nodes holds the Node of each of Records, so that finding a node's sites reads 8 bytes for each site.
	nodes []units.NodeID
	// merges is the buffer of Store, by shard.
	merges [][]recordMerge
	// siteCounts holds the number of known records of each node.
	siteCounts map[units.NodeID]int
}

// changeKind is the most important change of a record since the previous TakeChangedSites.
type changeKind uint8

const (
	changeNone changeKind = iota
	changeRoutine
	changeSignificant
)

// MakeGateway keeps the table empty. A gateway needs only its Outbox.
func (t *Table) MakeGateway() { t.isGateway = true }

// IsGateway reports whether MakeGateway was called.
func (t *Table) IsGateway() bool { return t.isGateway }

// ListBySite returns the first siteCount records by site index, or nil on a gateway.
func (t *Table) ListBySite(siteCount int) []StatusRecord {
	if t.isGateway {
		return nil
	}
	return t.Records[:siteCount]
}

// Grow extends the table to at least siteCount records.
func (t *Table) Grow(siteCount int) {
	t.siteCount = max(t.siteCount, siteCount)
	if !t.isGateway {
		t.extendRecords(siteCount)
	}
}

func (t *Table) extendRecords(count int) {
	if addedCount := count - len(t.Records); addedCount > 0 {
		t.Records = largeslice.Extend(t.Records, addedCount)
		t.Revisions = append(t.Revisions, make([]uint32, addedCount)...)
		t.nodes = append(t.nodes, make([]units.NodeID, addedCount)...)
		t.changeKinds = append(t.changeKinds, make([]changeKind, addedCount)...)
	}
}

func (t *Table) markChanged(site units.SiteIndex, kind changeKind) {
	if t.changeKinds[site] == changeNone {
		t.changed = append(t.changed, site)
	}
	t.changeKinds[site] = max(t.changeKinds[site], kind)
}

// TakeChangedSites returns, in no order, each site whose record has changed since the previous call, or whose node has
// stopped or resumed serving. routine holds those whose statuses only continue the previous ones, and changed the
// others. The results are valid until the next call.
func (t *Table) TakeChangedSites() (changed, routine []units.SiteIndex) {
	all := t.changed
	t.changed, t.taken, t.takenRoutine = t.changed[:0], t.taken[:0], t.takenRoutine[:0]
	for _, site := range all {
		switch {
		case int(site) >= t.siteCount:
			t.changed = append(t.changed, site)
			continue
		case t.changeKinds[site] == changeRoutine:
			t.takenRoutine = append(t.takenRoutine, site)
		default:
			t.taken = append(t.taken, site)
		}
		t.changeKinds[site] = changeNone
	}
	return t.taken, t.takenRoutine
}

func (t *Table) moveSite(from, to units.NodeID) {
	if t.siteCounts == nil {
		t.siteCounts = map[units.NodeID]int{}
	}
	if from != 0 {
		t.siteCounts[from]--
	}
	t.siteCounts[to]++
}

func (r *StatusRecord) merge(record *StatusRecord) {
	switch delay := record.ReceivedAt.Sub(r.ReceivedAt); {
	case record.Status.Sequence == 0 && record.Closure == ClosureRevoked:
		// The refused key may be an old one of a site that still reports with its new key.
		isOtherBoot := record.Status.Anchor.BootID != 0 && record.Status.Anchor.BootID != r.Status.Anchor.BootID
		if !isOtherBoot && (r.Disconnected && delay > -EvidenceTimeout || delay > EvidenceTimeout) {
			r.Closure = ClosureRevoked
		}
	case record.Status.Sequence == 0 && record.Closure == ClosureStopped:
		r.isSpareClosed = r.isSpareClosed ||
			!r.Disconnected && delay >= 0 && record.ReceivedAt.Sub(r.SampledAt) < EvidenceTimeout
	case record.supersedes(r):
		offset := record.estimateClockOffset(r)
		*r = *record
		r.clockOffset = offset
	case record.Status.Anchor.BootID == r.Status.Anchor.BootID && record.Status.Sequence == r.Status.Sequence:
		r.IsOverdue = r.IsOverdue || record.IsOverdue
	}
}
