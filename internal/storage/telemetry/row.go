package telemetry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// formatVersion is the version of ingest messages, snapshots, the store's keys and values, and plain log entries.
const formatVersion = 1

var errMalformed = errors.New("malformed telemetry data")

// appendVarints appends values as signed varints. Every entry, message and stored value is such a list.
func appendVarints(data []byte, values ...int64) []byte {
	for _, value := range values {
		data = binary.AppendVarint(data, value)
	}
	return data
}

// parseVarints is the inverse of appendVarints.
func parseVarints(data []byte) ([]int64, error) {
	valueCount := 0
	for _, octet := range data {
		valueCount += int(^octet >> 7)
	}
	values := make([]int64, 0, valueCount)
	for offset := 0; offset < len(data); {
		value, size := binary.Varint(data[offset:])
		if size <= 0 {
			return nil, fmt.Errorf("%w: invalid varint at offset %d", errMalformed, offset)
		}
		values = append(values, value)
		offset += size
	}
	return values, nil
}

// parseVersioned parses formatVersion followed by at least minimumCount values, which it returns.
func parseVersioned(data []byte, minimumCount int) ([]int64, error) {
	values, err := parseVarints(data)
	switch {
	case err != nil:
		return nil, err
	case len(values) > 0 && values[0] != formatVersion:
		return nil, fmt.Errorf("%w: format version is %d, expected %d", errMalformed, values[0], formatVersion)
	case len(values) <= minimumCount:
		return nil, fmt.Errorf("%w: value count is %d, expected at least %d", errMalformed, len(values), minimumCount+1)
	}
	return values[1:], nil
}

// The columns of a row. The first three are the sort key.
const (
	columnTime = iota
	columnBootID
	columnSequence
	columnClockOffset
	columnCharge
	columnPower
	columnLoad
	columnMeterEpoch
	columnCharged
	columnDischarged
	columnFlags
	columnSampledAt
	columnCount
)

// sampleTimeResolution hides the jitter of the control tick, so that the column is nearly linear.
const sampleTimeResolution = units.Instant(100 * time.Millisecond)

// row is the stored form of a Reading.
type row [columnCount]int64

func newRow(reading *Reading) row {
	return row{
		columnTime:        reading.CorrectedUnixMilli,
		columnBootID:      int64(reading.BootID),
		columnSequence:    int64(reading.Sequence),
		columnClockOffset: reading.SiteUnixMilli - reading.CorrectedUnixMilli,
		columnCharge:      int64(reading.Charge),
		columnPower:       int64(reading.Power),
		columnLoad:        int64(reading.Load),
		columnMeterEpoch:  int64(reading.MeterEpoch),
		columnCharged:     int64(reading.Charged),
		columnDischarged:  int64(reading.Discharged),
		columnFlags:       int64(reading.Flags),
		columnSampledAt:   int64(reading.SampledAt / sampleTimeResolution),
	}
}

func (r *row) toReading() Reading {
	return Reading{CorrectedUnixMilli: r[columnTime], Reading: wire.Reading{
		BootID:        lease.BootID(r[columnBootID]),
		Sequence:      uint64(r[columnSequence]),
		SiteUnixMilli: r[columnTime] + r[columnClockOffset],
		Charge:        units.WattHours(r[columnCharge]),
		Power:         units.Watts(r[columnPower]),
		Load:          units.Watts(r[columnLoad]),
		MeterEpoch:    uint64(r[columnMeterEpoch]),
		Charged:       units.WattHours(r[columnCharged]),
		Discharged:    units.WattHours(r[columnDischarged]),
		Flags:         wire.Flags(r[columnFlags]),
		SampledAt:     units.Instant(r[columnSampledAt]) * sampleTimeResolution,
	}}
}

// computeChecksum identifies r as the base of a successor. The low byte is that of the sequence, so that a lost or
// repeated entry never relies on the hash.
func (r *row) computeChecksum() uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	var hash uint64
	for _, value := range r {
		hash = (hash ^ hash>>32 ^ uint64(value)) * oddMultiplier
	}
	return uint32(hash>>40)<<8 | uint32(uint8(r[columnSequence]))
}
