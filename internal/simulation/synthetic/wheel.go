package synthetic

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// slotDuration is the resolution of timers and link delays. An event runs at the end of its slot.
	slotDuration = units.Instant(2 * time.Millisecond)
	slotCount    = 4096
)

type eventKind uint8

const (
	siteTimer eventKind = iota
	sessionTimer
	backlogLoaded
	connected
	authenticated
	segmentArrived
	datagramArrived
)

// event has a site or a connection.
type event struct {
	dueAt      units.Instant
	site       *site
	connection *connection
	packet     []byte
	kind       eventKind
	direction  direction
}

// wheel holds events by time, at a constant cost for each. Those of one slot keep their order.
type wheel struct {
	slots [slotCount][]event
	// nextSlot is the number of the first slot that has not been taken.
	nextSlot units.Instant
	// unused holds the storage of slots that have run.
	unused [][]event
}

// getNextTime returns the end of the first slot that has not been taken.
func (w *wheel) getNextTime() units.Instant { return (w.nextSlot + 1) * slotDuration }

func (w *wheel) addEvent(added event) {
	number := min(max(added.dueAt/slotDuration, w.nextSlot), w.nextSlot+slotCount-1)
	slot := &w.slots[number%slotCount]
	if last := len(w.unused) - 1; *slot == nil && last >= 0 {
		*slot, w.unused = w.unused[last], w.unused[:last]
	}
	*slot = append(*slot, added)
}

// runSlot passes each event of the next slot to handle, which may add events.
func (w *wheel) runSlot(handle func(*event)) {
	slot, end := &w.slots[w.nextSlot%slotCount], w.getNextTime()
	events := *slot
	*slot = nil
	w.nextSlot++
	for index := range events {
		if events[index].dueAt < end {
			handle(&events[index])
		} else {
			w.addEvent(events[index]) // It was beyond the last slot.
		}
	}
	if events != nil {
		clear(events)
		w.unused = append(w.unused, events[:0])
	}
}
