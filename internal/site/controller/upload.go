package controller

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// uploadTimeout is the time for which a node may leave a reading neither saved nor dropped.
	uploadTimeout = time.Minute
	// resumedBacklogTimeout replaces it for the backlog of a resumed session. A node resolves a reading within 10 s, and
	// says so with the next Receipt. After that, the Backlog or its Receipt is in a stream that the cut has stalled.
	resumedBacklogTimeout = 18 * time.Second
)

// upload is the telemetry flow control of one connection (T3).
type upload struct {
	// live and backlog hold the readings that no Receipt has resolved, oldest first.
	live, backlog []sentReading
	// mayHaveBacklog is false once the spool had nothing to send, until the node drops a reading.
	mayHaveBacklog bool
	isLoading      bool
	// isDeferred is true from a dropped reading until the next tick, so that an overloaded node gets no immediate
	// retry.
	isDeferred bool
	// deferredUntil is the time before which no tick clears isDeferred.
	deferredUntil units.Instant
}

func (u *upload) handleReceipt(receipt *wire.Receipt) {
	isResolved := func(report sentReading) bool {
		contains := func(r wire.SequenceRange) bool {
			return r.BootID == report.anchor.BootID && r.First <= report.anchor.Sequence &&
				report.anchor.Sequence <= r.Last
		}
		return slices.ContainsFunc(receipt.Saved, contains) || slices.ContainsFunc(receipt.Dropped, contains)
	}
	u.live, u.backlog = slices.DeleteFunc(u.live, isResolved), slices.DeleteFunc(u.backlog, isResolved)
	if len(receipt.Dropped) > 0 {
		u.mayHaveBacklog, u.isDeferred = true, true
	}
}

func (u *upload) canLoadBacklog() bool {
	return u.mayHaveBacklog && !u.isLoading && !u.isDeferred && len(u.backlog) == 0
}

// listLiveRanges returns the unresolved live readings, which a backlog must leave out.
func (u *upload) listLiveRanges() []wire.SequenceRange {
	ranges := make([]wire.SequenceRange, len(u.live))
	for index, report := range u.live {
		ranges[index] = wire.SequenceRange{
			BootID: report.anchor.BootID,
			First:  report.anchor.Sequence,
			Last:   report.anchor.Sequence,
		}
	}
	return ranges
}

// findExceededTimeout returns the timeout that an unresolved reading has exceeded, or 0.
func (u *upload) findExceededTimeout(now units.Instant, isResumed bool) time.Duration {
	backlogTimeout := uploadTimeout
	if isResumed {
		backlogTimeout = resumedBacklogTimeout
	}
	switch {
	case len(u.backlog) > 0 && now.Sub(u.backlog[0].sentAt) > backlogTimeout:
		return backlogTimeout
	case len(u.live) > 0 && now.Sub(u.live[0].sentAt) > uploadTimeout:
		return uploadTimeout
	default:
		return 0
	}
}

// handleLoad notes the result of Spool.LoadBacklog. The caller sends the readings.
func (u *upload) handleLoad(now units.Instant, readings []wire.Reading, err error) {
	u.isLoading = false
	u.mayHaveBacklog = u.mayHaveBacklog || len(readings) > 0 || err != nil
	u.isDeferred = u.isDeferred || err != nil
	for _, reading := range readings {
		u.backlog = append(
			u.backlog,
			sentReading{lease.Anchor{BootID: reading.BootID, Sequence: reading.Sequence}, now},
		)
	}
}
