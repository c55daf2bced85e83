package capability

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
)

// OutlookSlot is one quarter hour of an Outlook.
type OutlookSlot struct {
	// DemandLimitKW is +Inf if no demand charge applies. PeakKWh is the energy above the floor that later slots
	// need at the end of this one, in order to hold their demand limits.
	LoadKW, DemandLimitKW, PeakKWh float32
	// ChargeKWh is the charge at the end of the slot.
	PowerKW, ChargeKWh float32
	// DischargeCostPerKWh and ChargeCostPerKWh are the marginal costs of more and of less power than PowerKW.
	DischargeCostPerKWh, ChargeCostPerKWh float32
	// PeakCostPerKW is the demand charge for an import above DemandLimitKW.
	PeakCostPerKW float32
}

// FindOutlookSlot returns the index in Outlook.Slots for the given time.
func FindOutlookSlot(at fleet.UnixMilli) int {
	return int(at.GetOffset()/OutlookStep) % OutlookSlotCount
}

// The positions of the fields in OutlookSlot.listFields.
const (
	fieldLoad = iota
	fieldDemandLimit
	fieldPeakEnergy
	fieldPower

	outlookFieldCount = 8
	outlookValueCount = outlookFieldCount * OutlookSlotCount
	outlookWordCount  = (outlookValueCount + 63) / 64
)

func (s *OutlookSlot) listFields() [outlookFieldCount]*float32 {
	return [...]*float32{
		&s.LoadKW, &s.DemandLimitKW, &s.PeakKWh, &s.PowerKW, &s.ChargeKWh,
		&s.DischargeCostPerKWh, &s.ChargeCostPerKWh, &s.PeakCostPerKW,
	}
}

// OutlookSlots is indexed by FindOutlookSlot.
type OutlookSlots [OutlookSlotCount]OutlookSlot

// Outlook is a site's plan for the 24 hours from PlannedAt. Later days are taken to repeat it. It is immutable.
//
// Most fields are constant for hours. So it orders the values by field and then by slot, and stores each run of equal
// ones once. See journal/center-memory.md.
type Outlook struct {
	PlannedAt fleet.UnixMilli
	// runStarts has a bit for each value that starts a run, and runCounts the number of runs before each of its words.
	runStarts [outlookWordCount]uint64
	runCounts [outlookWordCount]uint16
	// runs holds the four bytes of each run's value.
	runs []byte
}

// NewOutlook returns an Outlook with exactly the values of slots.
func NewOutlook(plannedAt fleet.UnixMilli, slots *OutlookSlots) *Outlook {
	var values [outlookValueCount]uint32
	for slot := range slots {
		for field, value := range slots[slot].listFields() {
			values[field*OutlookSlotCount+slot] = math.Float32bits(*value)
		}
	}
	o, runs := &Outlook{PlannedAt: plannedAt}, make([]byte, 0, 4*outlookValueCount)
	for position, value := range values {
		if position == 0 || value != values[position-1] {
			o.runStarts[position/64] |= 1 << (position % 64)
			runs = binary.LittleEndian.AppendUint32(runs, value)
		}
	}
	o.countRuns()
	o.runs = slices.Clone(runs)
	return o
}

// countRuns sets runCounts, and returns the number of all runs.
func (o *Outlook) countRuns() (count int) {
	for word, starts := range o.runStarts {
		o.runCounts[word] = uint16(count)
		count += bits.OnesCount64(starts)
	}
	return count
}

func (o *Outlook) getValue(field, slot int) float32 {
	position := uint(field*OutlookSlotCount + slot)
	count := int(o.runCounts[position/64]) + bits.OnesCount64(o.runStarts[position/64]<<(63-position%64))
	return math.Float32frombits(binary.LittleEndian.Uint32(o.runs[4*count-4:]))
}

// GetSlot takes a result of FindOutlookSlot.
func (o *Outlook) GetSlot(index int) (slot OutlookSlot) {
	for field, value := range slot.listFields() {
		*value = o.getValue(field, index)
	}
	return slot
}

// outlookHeaderSize is that of PlannedAt and runStarts, which precede the runs in the binary form.
const outlookHeaderSize = 8 * (1 + outlookWordCount)

// MarshalBinary returns the form in which an Outlook travels between voters. It is never stored.
func (o *Outlook) MarshalBinary() ([]byte, error) {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, outlookHeaderSize+len(o.runs)), uint64(o.PlannedAt))
	for _, starts := range o.runStarts {
		data = binary.LittleEndian.AppendUint64(data, starts)
	}
	return append(data, o.runs...), nil
}

// UnmarshalBinary reverses MarshalBinary.
func (o *Outlook) UnmarshalBinary(data []byte) error {
	if len(data) < outlookHeaderSize {
		return fmt.Errorf("an outlook has %d bytes, expected at least %d", len(data), outlookHeaderSize)
	}
	o.PlannedAt, o.runs = fleet.UnixMilli(binary.LittleEndian.Uint64(data)), slices.Clone(data[outlookHeaderSize:])
	for word := range o.runStarts {
		o.runStarts[word] = binary.LittleEndian.Uint64(data[8+8*word:])
	}
	o.runStarts[0] |= 1
	if expected := 4 * o.countRuns(); len(o.runs) != expected {
		return fmt.Errorf("an outlook has %d bytes of values, expected %d", len(o.runs), expected)
	}
	return nil
}
