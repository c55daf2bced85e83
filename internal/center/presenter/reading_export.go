package presenter

import (
	"math"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// joinedFlags is indexed by wire.Flags.
var joinedFlags = func() (texts [math.MaxUint8 + 1]string) {
	for flags := range texts {
		texts[flags] = strings.Join(convertFlags(wire.Flags(flags)), " ")
	}
	return texts
}()

// ConvertExportedReading returns the row of an export for a stored reading.
func ConvertExportedReading(siteID string, reading *telemetry.Reading) client.ExportedReading {
	return client.ExportedReading{
		SiteID: siteID, UnixMilli: reading.CorrectedUnixMilli, SiteUnixMilli: reading.SiteUnixMilli,
		BootID: uint64(reading.BootID), Sequence: reading.Sequence, MeterEpoch: reading.MeterEpoch,
		Charge: int64(reading.Charge), Power: int64(reading.Power), Load: int64(reading.Load),
		Charged: int64(reading.Charged), Discharged: int64(reading.Discharged), Flags: joinedFlags[reading.Flags],
	}
}
