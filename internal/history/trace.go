package history

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Trace holds what one process did, and what it used, from Since until Record.Time. No check depends on it.
type Trace struct {
	// NodeID is zero for a site process. Process is then the ID of its first site.
	NodeID  int           `json:"node,omitempty"`
	Process string        `json:"process,omitempty"`
	Since   units.Instant `json:"since"`
	Usage   TraceUsage    `json:"usage"`
	Spans   []Span        `json:"spans,omitempty"`
}

// TraceUsage holds microseconds, indexed by Resource.
type TraceUsage [ResourceCount]int64

// Resource is a use of time.
type Resource int

// Values of Resource. The first four are sums over the threads of the process. The others are sums over the cores on
// which it may run, whichever process used them.
const (
	ProcessUser Resource = iota
	ProcessSystem
	// ProcessRunQueue is the time for which runnable threads waited for a core.
	ProcessRunQueue
	// ProcessGC is the Go runtime's estimate of its garbage collection, which it reports at the end of each cycle.
	ProcessGC
	CoreUser
	CoreSystem
	CoreInterrupt
	CoreIOWait
	CoreSteal
	CoreIdle
	ResourceCount
)

// SpanKind names a step of a process.
type SpanKind string

// Values of SpanKind, in the order in which they affect an order.
const (
	// SpanAdmission lasts from the arrival of an order at the leader until the planner takes it.
	SpanAdmission SpanKind = "admission"
	// SpanPlan is a plan under the leader's lock, and SpanPropose the encoding and proposal of one of its entries.
	SpanPlan    SpanKind = "plan"
	SpanPropose SpanKind = "propose"
	// SpanSync is a write of the control log with its fsync.
	SpanSync SpanKind = "sync"
	// SpanDecode, SpanApplyLock, SpanApply and SpanPublish are the consecutive steps for committed entries.
	SpanDecode    SpanKind = "decode"
	SpanApplyLock SpanKind = "apply_lock"
	SpanApply     SpanKind = "apply"
	SpanPublish   SpanKind = "publish"
	// SpanStore is a hold of the lock that stores statuses.
	SpanStore SpanKind = "store"
	// SpanFeed is a gateway's processing of one update, and SpanSend lasts until a node has written the envelopes.
	SpanFeed SpanKind = "feed"
	SpanSend SpanKind = "send"
	// SpanStall is the time by which the process ran a timer late.
	SpanStall SpanKind = "stall"
)

// Span is one step of a process.
type Span struct {
	Kind  SpanKind      `json:"kind"`
	Start units.Instant `json:"start"`
	End   units.Instant `json:"end"`
	// Index is that of the last log entry that the step concerns.
	Index uint64 `json:"index,omitempty"`
	// EntryKind and EntryTime identify an entry before it has an index.
	EntryKind int   `json:"entry_kind,omitempty"`
	EntryTime int64 `json:"entry_time,omitempty"`
	// Count is a number of sites, or of bytes for SpanFeed.
	Count int `json:"count,omitempty"`
}

// GetDuration returns the length of s.
func (s *Span) GetDuration() time.Duration { return s.End.Sub(s.Start) }
