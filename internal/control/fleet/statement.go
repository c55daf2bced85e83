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
