package dst

import (
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// readingState is the true time and the storage state of one reading.
type readingState struct {
	sampledAt units.Instant
	// isErased is true if a disk fault removed the reading from the spool.
	isStored, isErased bool
}

// meterRange holds the lowest and highest registers among the stored readings of one meter epoch.
type meterRange struct{ low, high telemetry.Energy }

// readingTruth holds the production telemetry state of one site, and the values that it must have.
type readingTruth struct {
	store       telemetry.SiteState
	storedCount uint64
	meterRanges map[uint64]meterRange
}

func (h *siteHost) getReadingState(reading *wire.Reading) *readingState {
	return &h.boots[reading.BootID].readings[reading.Sequence-1]
}

// storeReadings passes readings to the store, and checks that none is counted twice (T1, T2).
func (h *siteHost) storeReadings(readings []wire.Reading, priority telemetry.Priority) {
	for index := range readings {
		reading := &readings[index]
		state := h.getReadingState(reading)
		corrected := telemetry.Reading{
			Reading:            *reading,
			CorrectedUnixMilli: calendarOrigin.Add(state.sampledAt.Sub(0)).UnixMilli(),
		}
		h.store.AddReading(&corrected, priority, func(int64, telemetry.Energy) {})
		if !state.isStored {
			state.isStored = true
			h.storedCount++
			h.extendMeterRange(reading)
		}
	}
	if h.store.ReadingCount != h.storedCount {
		reportViolation(
			"T1",
			"the store counts %d readings of %s, expected %d",
			h.store.ReadingCount,
			h.definition.ID,
			h.storedCount,
		)
	}
	if total, metered := h.store.Lifetime, h.sumMeteredEnergy(); total.Charged > metered.Charged ||
		total.Discharged > metered.Discharged {
		reportViolation("T2", "the store counts %+v for %s, more than the metered %+v", total, h.definition.ID, metered)
	}
}

func (t *readingTruth) extendMeterRange(reading *wire.Reading) {
	if reading.Flags&wire.FlagMeterInvalid != 0 {
		return
	}
	r, exists := t.meterRanges[reading.MeterEpoch]
	if !exists {
		r.low = telemetry.Energy{Charged: reading.Charged, Discharged: reading.Discharged}
	}
	t.meterRanges[reading.MeterEpoch] = meterRange{
		low: telemetry.Energy{
			Charged:    min(r.low.Charged, reading.Charged),
			Discharged: min(r.low.Discharged, reading.Discharged),
		},
		high: telemetry.Energy{
			Charged:    max(r.high.Charged, reading.Charged),
			Discharged: max(r.high.Discharged, reading.Discharged),
		},
	}
}

func (t *readingTruth) sumMeteredEnergy() (total telemetry.Energy) {
	for _, r := range t.meterRanges {
		total.Charged += r.high.Charged - r.low.Charged
		total.Discharged += r.high.Discharged - r.low.Discharged
	}
	return total
}
