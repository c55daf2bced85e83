package history

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// ProbeSuffix ends the name of a file that holds Probe records. The checker reads those files first.
const ProbeSuffix = ".probes" + Extension

// Probe relates the file's clock to the reference clock, which showed ReferenceTime at some instant
// between SentAt and Record.Time.
type Probe struct {
	SentAt units.Instant `json:"sent_at"`
	// ReferenceClock is the Header.Clock of the machine that answered.
	ReferenceClock string        `json:"reference"`
	ReferenceTime  units.Instant `json:"reference_t"`
}

// ProbeInterval is the time between two probes of one machine. An unanswered probe has no record.
const ProbeInterval = 200 * time.Millisecond

// Phase names one of the four times of a Fault.
type Phase string

// Phases lists the values of Phase, in the order of Fault.Start, AppliedAt, UndoAt and End.
var Phases = [4]Phase{"start", "applied", "undo", "end"}

// Mark states that an externally injected fault reached Phase at Record.Time. The four marks of one
// event replace its Fault record, and may come from different machines.
type Mark struct {
	EventIndex int   `json:"event"`
	Phase      Phase `json:"phase"`
	// Fault describes the event, without times. Only the first phase has it.
	Fault *Fault `json:"fault,omitempty"`
}

// Usage is the resource use of one center process, as the operating system reports it.
type Usage struct {
	// CPUTime was used between Since and Record.Time.
	Since       units.Instant `json:"since"`
	CPUTime     time.Duration `json:"cpu_ns"`
	MaxRSSBytes uint64        `json:"max_rss_bytes"`
	DiskBytes   int64         `json:"disk_bytes"`
	// NodeID is the node's index plus 1. RSSBytes is its resident memory at Record.Time.
	NodeID   int    `json:"node,omitempty"`
	RSSBytes uint64 `json:"rss_bytes,omitempty"`
	// ReceivedBytes and PacketCount, which covers both directions, crossed the network interface of the node's machine
	// between Since and Record.Time. They are zero in a run on one machine.
	ReceivedBytes uint64 `json:"received_bytes,omitempty"`
	PacketCount   uint64 `json:"packet_count,omitempty"`
}

// MinStall is the least Stall.Duration. The checks tolerate shorter delays.
const MinStall = time.Second

// Stall states that the process of Record.Site, which runs several sites, did not run a timer that was due for
// Duration before Record.Time. An injected pause is recorded too.
type Stall struct {
	Duration time.Duration `json:"duration_ns"`
}

// SocketFailure states that Record.Site could not open a UDP socket. It then runs without its datagrams or its watch.
type SocketFailure struct {
	Reason string `json:"reason"`
}

// ListTimes returns the times of f in the order of Phases.
func (f *Fault) ListTimes() [len(Phases)]*units.Instant {
	return [...]*units.Instant{&f.Start, &f.AppliedAt, &f.UndoAt, &f.End}
}
