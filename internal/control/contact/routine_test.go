package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func newPeriodicRecord(sequence uint64) StatusRecord {
	at := units.Instant(time.Hour).Add(time.Duration(sequence) * lease.ReportInterval)
	return StatusRecord{
		Node:       1,
		SampledAt:  at,
		ReceivedAt: at,
		ContactAt:  at.Add(-lease.ReportInterval),
		Status: wire.Status{
			Sequence: sequence, Anchor: lease.Anchor{BootID: 1, Sequence: sequence}, Mode: wire.ModeLeased,
			Available: lease.PowerRange{Min: -100_000, Max: 100_000}, Charge: units.WattHours(1000 - sequence),
		},
	}
}

func TestOnlyAStatusThatContinuesThePreviousOneIsRoutine(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*StatusRecord)
		isRoutine bool
	}{
		"noise":       {func(r *StatusRecord) { r.Status.Power = 1000 }, true},
		"renewal":     {func(r *StatusRecord) { r.Status.Version.Index, r.Status.LeaseSequence = 9, 1 }, true},
		"envelope":    {func(r *StatusRecord) { r.Status.Version.Index = 9 }, false},
		"power":       {func(r *StatusRecord) { r.Status.Power = 1001 }, false},
		"range":       {func(r *StatusRecord) { r.Status.Available.Max = 90_000 }, false},
		"lost charge": {func(r *StatusRecord) { r.Status.Held-- }, false},
		"fault":       {func(r *StatusRecord) { r.Status.Flags = wire.FlagDeviceFault }, false},
		"fallback":    {func(r *StatusRecord) { r.Status.Mode = wire.ModeFallback }, false},
		"restart":     {func(r *StatusRecord) { r.Status.Anchor.BootID++ }, false},
		"other node":  {func(r *StatusRecord) { r.Node++ }, false},
		"overdue":     {func(r *StatusRecord) { r.IsOverdue = true }, false},
		"lost answer": {func(r *StatusRecord) { r.ContactAt = r.ContactAt.Add(-lease.ReportInterval) }, false},
	} {
		var table Table
		table.Grow(1)
		table.Store([]StatusRecord{newPeriodicRecord(1)})
		changed, _ := table.TakeChangedSites()
		require.Len(t, changed, 1, "first status")
		record := newPeriodicRecord(2)
		test.change(&record)
		table.Store([]StatusRecord{record, record})
		changed, routine := table.TakeChangedSites()
		require.Len(t, append(changed, routine...), 1, name)
		require.Equal(t, test.isRoutine, len(routine) == 1, name)
	}
}

func TestRoutineStatusHidesNoEarlierChange(t *testing.T) {
	var table Table
	table.Grow(1)
	table.Store([]StatusRecord{newPeriodicRecord(1), newPeriodicRecord(2)})
	changed, routine := table.TakeChangedSites()
	require.Len(t, changed, 1)
	require.Empty(t, routine)
}
