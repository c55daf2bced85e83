package planning

import (
	"encoding/binary"
	"fmt"
	"math"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	slotFieldCount = 8
	// packedSlotsSize is the size of an outlook's slots, in bytes.
	packedSlotsSize = 4 * slotFieldCount * capability.OutlookSlotCount
)

func listSlotFields(s *capability.OutlookSlot) [slotFieldCount]*float32 {
	return [...]*float32{
		&s.LoadKW, &s.DemandLimitKW, &s.PeakKWh, &s.PowerKW, &s.ChargeKWh,
		&s.DischargeCostPerKWh, &s.ChargeCostPerKWh, &s.PeakCostPerKW,
	}
}

// getValueOffset orders the values by field, because most fields are constant for hours and then compress well.
func getValueOffset(slot, field int) int { return 4 * (field*capability.OutlookSlotCount + slot) }

// packOutlooks moves the outlooks from plans to the end of buffer. Each has its time in 8 bytes, and then its slots. The
// time 0 stands for a plan without an outlook.
func packOutlooks(buffer []byte, plans []round.SitePlan) []byte {
	for index := range plans {
		outlook := plans[index].Outlook
		if plans[index].Outlook = nil; outlook == nil {
			buffer = binary.LittleEndian.AppendUint64(buffer, 0)
			continue
		}
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(outlook.PlannedAt))
		buffer = append(buffer, make([]byte, packedSlotsSize)...)
		packed := buffer[len(buffer)-packedSlotsSize:]
		for slot := range outlook.Slots {
			for field, value := range listSlotFields(&outlook.Slots[slot]) {
				binary.LittleEndian.PutUint32(packed[getValueOffset(slot, field):], math.Float32bits(*value))
			}
		}
	}
	return buffer
}

// unpackOutlooks reverses packOutlooks.
func unpackOutlooks(packed []byte, plans []round.SitePlan) error {
	for index := range plans {
		if len(packed) >= 8 && binary.LittleEndian.Uint64(packed) == 0 {
			packed = packed[8:]
			continue
		}
		if len(packed) < 8+packedSlotsSize {
			return fmt.Errorf("the outlook of plan %d has %d bytes, expected %d", index, len(packed), 8+packedSlotsSize)
		}
		outlook := &capability.Outlook{PlannedAt: fleet.UnixMilli(binary.LittleEndian.Uint64(packed))}
		for slot := range outlook.Slots {
			for field, value := range listSlotFields(&outlook.Slots[slot]) {
				*value = math.Float32frombits(binary.LittleEndian.Uint32(packed[8+getValueOffset(slot, field):]))
			}
		}
		plans[index].Outlook, packed = outlook, packed[8+packedSlotsSize:]
	}
	return nil
}
