package relay

import (
	"sync"
	"time"
)

// delayResolution is the period at which the packet relay reads and writes.
const delayResolution = time.Millisecond

// delayedPacket is a packet on its link.
type delayedPacket struct {
	transit
	bytes []byte
}

// delayQueue holds packets in slots of delayResolution, because a timer for each packet costs more CPU than the
// system under test. It is safe for concurrent use.
type delayQueue struct {
	origin time.Time

	// mutex protects the fields below.
	mutex sync.Mutex
	slots map[int64][]delayedPacket
	// nextSlot is the first slot that has not been taken.
	nextSlot int64
}

func newDelayQueue(origin time.Time) *delayQueue {
	return &delayQueue{origin: origin, slots: map[int64][]delayedPacket{}}
}

func (q *delayQueue) getSlot(t time.Time) int64 { return int64(t.Sub(q.origin) / delayResolution) }

func (q *delayQueue) addPacket(deliverAt time.Time, packet delayedPacket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slot := max(q.getSlot(deliverAt), q.nextSlot)
	q.slots[slot] = append(q.slots[slot], packet)
}

// takeDuePackets removes the packets of the slots that have ended by now. Those of one slot keep their order.
func (q *delayQueue) takeDuePackets(now time.Time) (packets []delayedPacket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; q.nextSlot < q.getSlot(now); q.nextSlot++ {
		packets = append(packets, q.slots[q.nextSlot]...)
		delete(q.slots, q.nextSlot)
	}
	return packets
}
