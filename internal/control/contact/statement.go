package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Closure is what the end of a connection proves about a site's controller.
type Closure uint8

const (
	// ClosureInconclusive means that the connection is open, or that the controller may still be running.
	ClosureInconclusive Closure = iota
	// ClosureStopped means that the site's host closed the connection without the controller's CloseNotice.
	ClosureStopped
	// ClosureRevoked means that the site was told that it is retired, or that its key is revoked.
	ClosureRevoked
)

// EvidenceTimeout is the age of a site's newest status beyond which the end of its connection proves nothing:
// a cut may have lost a CloseNotice or a revocation. A site abandons a silent connection only after a longer time.
const EvidenceTimeout = 3 * lease.ReportInterval / 2

// RecordDisconnect notes that the connection of the status has ended at now.
func (r *StatusRecord) RecordDisconnect(closure Closure, now units.Instant) {
	r.Disconnected = true
	if now.Sub(r.SampledAt) < EvidenceTimeout {
		r.Closure = closure
	}
}

// NewRevocationRecord returns a record without a status, for a site that was refused as revoked when it connected.
// bootID is that of the refused controller, or zero if it is unknown.
func NewRevocationRecord(site units.SiteIndex, bootID lease.BootID, now units.Instant) StatusRecord {
	record := StatusRecord{Site: site, Closure: ClosureRevoked, ReceivedAt: now}
	record.Status.Anchor.BootID = bootID
	return record
}

// NewSpareClosureRecord returns a record without a status, for a site whose host closed its spare connection without
// a CloseNotice. That is the only evidence of a controller that stopped together with its node. A proxy may also close
// an idle connection, so the site stays reachable, and its next status removes the evidence.
func NewSpareClosureRecord(site units.SiteIndex, now units.Instant) StatusRecord {
	return StatusRecord{Site: site, Closure: ClosureStopped, ReceivedAt: now}
}

// WithoutSpareClosure returns the record without the evidence of NewSpareClosureRecord.
func (r *StatusRecord) WithoutSpareClosure() *StatusRecord {
	if r.isSpareClosed {
		r = new(*r)
		r.isSpareClosed = false
	}
	return r
}

// StatedPower is the power of a site that takes no new envelope, according to its own newest statement (D3).
type StatedPower struct {
	// Expected is the value to count. It assumes that the node's confirmation of a step has arrived.
	Expected units.Watts
	// Range also covers a controller that has stopped without evidence, or runs despite it.
	Range lease.PowerRange
	// ChangesIn is the time to the next change of Expected, or about lease.Never.
	ChangesIn time.Duration
}

// GetStatedPower evaluates the record's statement at an instant on the local clock.
func (r *StatusRecord) GetStatedPower(at units.Instant) StatedPower {
	statement, offset := &r.Status.Statement, at.Sub(r.ConvertSiteInstant(r.Status.SampledAt))
	first, next := statement.Power.GetPower(offset), statement.Power.GetNextChange(offset)
	second := first
	if statement.IsInDoubt {
		second = statement.PowerAfterLapse.GetPower(offset)
	}
	stopped, stoppedNext := units.Watts(0), lease.Never
	if offset < statement.CommandTimeout {
		stopped, stoppedNext = statement.Power.Initial, statement.CommandTimeout
	}
	expected := first
	switch {
	case r.Closure == ClosureRevoked:
		expected, next = 0, lease.Never
	case r.Closure == ClosureStopped, r.isSpareClosed:
		expected, next = stopped, stoppedNext
	}
	return StatedPower{
		Expected: expected, ChangesIn: next - offset,
		Range: lease.PowerRange{Min: min(expected, first, second, stopped), Max: max(expected, first, second, stopped)},
	}
}
