package fleet

import (
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// SavedStatement is the power that a silent site stated last (D3). It is in the log, so that a leader that has missed
// the site's status, or has restarted since, still counts that power.
type SavedStatement struct {
	// BootID and Sequence identify the status. IsClosed is set if the end of the connection was evidence of a stop.
	BootID   lease.BootID
	Sequence uint64
	IsClosed bool
	// Changes have their origin at the Unix epoch.
	Power   units.Watts
	Changes []lease.PowerChange
}

func codeStatement(coder *codec.Codec, statement *SavedStatement) {
	codec.Uint(coder, 1, &statement.BootID)
	codec.Uint(coder, 2, &statement.Sequence)
	codec.Bool(coder, 3, &statement.IsClosed)
	codec.Int(coder, 4, &statement.Power)
	codec.PackedList(coder, 5, &statement.Changes, lease.MaxChangeCount, wire.CodePowerChange)
}

// Doubt bounds the setpoints of the envelopes that a silent site may have applied after its last status (D3).
type Doubt struct {
	// Version is that of the newest of those envelopes. Until is the latest end of their leases.
	Version lease.Version
	Until   UnixMilli
	// Setpoints includes zero.
	Setpoints lease.PowerRange
}

// SavesDoubts reports whether a command may have Doubts.
func (s *State) SavesDoubts() bool { return s.hasVersion6() }

func codeDoubt(coder *codec.Codec, doubt *Doubt) {
	codec.Struct(coder, 1, &doubt.Version, wire.CodeVersion)
	codec.Int(coder, 2, &doubt.Until)
	codec.Int(coder, 3, &doubt.Setpoints.Min)
	codec.Int(coder, 4, &doubt.Setpoints.Max)
}
