package contact

import (
	"zephra.example/zephra/internal/lease"
	"zephra.example/zephra/internal/units"
)

// Batch is one message of the exchange. The instants in Records are on the sender's clock.
type Batch struct {
	Incarnation uint64
	// Stamp and UnixNano are the sender's monotonic and wall clocks.
	Stamp    units.Instant
	UnixNano int64
	// Echo returns the newest Stamp that the sender received from the receiver's EchoIncarnation.
	EchoIncarnation uint64
	Echo            lease.Echo
	// ProbeToken, if not zero, asks the receiver to probe its sites (E5).
	ProbeToken uint64
	Records    []Record
}
