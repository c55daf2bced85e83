package telemetry

import "zephra.example/zephra/internal/center/recordstore"

// These names remain until their callers use package recordstore.
type (
	Record     = recordstore.Item
	RecordKey  = recordstore.Key
	RecordKind = recordstore.Kind
)

// See recordstore.Kind.
const (
	AuditRecords   = recordstore.Audit
	StandbyRecords = recordstore.Standby
)

// NewRecordKey is recordstore.NewKey.
var NewRecordKey = recordstore.NewKey
