package siteserver

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// windowSize is the number of writes that may wait in the network's queues. Each also causes a TCP
	// acknowledgement of the site's answer, and Linux's default transmit queue holds 1,000 packets.
	windowSize = 384
	// sampleInterval is the number of writes that one sample stands for.
	sampleInterval = 16
	// sampleTimeout bounds the time for which unreachable sites can keep the window full.
	sampleTimeout = 50 * time.Millisecond
	// windowRetryInterval is the period at which a full window is checked.
	windowRetryInterval = time.Millisecond
	// writeGroupSize is the number of connections with adjacent site indexes that are written consecutively.
	writeGroupSize = 64
)

// sendWindow keeps a fan-out from overflowing a queue on the path that the sites share. TCP's congestion
// control cannot, because each connection sends one packet. See journal/fan-out-window.md.
type sendWindow struct {
	// samples are in write order.
	samples    []writeSample
	writeCount int
}

// sampledSocket is implemented by netpoll.Conn.
type sampledSocket interface {
	ReadSendState() (isAcknowledged bool, minRoundTrip time.Duration)
}

type writeSample struct {
	socket sampledSocket
	// dueAt is when the acknowledgement arrives if no queue delays it.
	dueAt units.Instant
}

func (w *sendWindow) recordWrite(socket sampledSocket, now units.Instant) {
	w.writeCount++
	if w.writeCount%sampleInterval == 0 {
		_, minRoundTrip := socket.ReadSendState()
		w.samples = append(w.samples, writeSample{socket: socket, dueAt: now.Add(minRoundTrip)})
	}
}

// countFreeSlots returns the number of writes that may start. A write that is not due takes no slot, so a
// long round trip costs nothing. An acknowledgement frees the slots of all earlier writes, because they have
// left the shared queue too, so lost packets and unreachable sites cost nothing either.
func (w *sendWindow) countFreeSlots(now units.Instant) int {
	freeCount := windowSize
	for index, sample := range slices.Backward(w.samples) {
		if now < sample.dueAt {
			continue
		}
		if isAcknowledged, _ := sample.socket.ReadSendState(); isAcknowledged || now.Sub(sample.dueAt) > sampleTimeout {
			w.samples = slices.Delete(w.samples, 0, index+1)
			break
		}
		freeCount -= sampleInterval
	}
	return max(freeCount, 0)
}

// writeKey determines the position of a connection in a fan-out.
type writeKey struct {
	class session.StepClass
	index units.SiteIndex
}

// writeOrder sorts the connections of a fan-out. It retains only storage between calls.
type writeOrder[T any] struct {
	// classes holds the connections by the doubling of their step.
	classes [(math.MaxUint8 + 1) / session.ClassesPerDoubling][]indexedConnection[T]
}

type indexedConnection[T any] struct {
	index      units.SiteIndex
	connection T
}

// appendSorted appends connections to ordered. The largest steps go first, so that the power is within tolerance
// before the fan-out ends. Steps of one size go in groups. Sites with adjacent indexes tend to share a route, on which
// a tunnel forwards consecutive packets faster. They also tend to be unreachable together, so the groups are shuffled.
func (o *writeOrder[T]) appendSorted(ordered, connections []T, getKey func(T) writeKey) []T {
	for _, connection := range connections {
		key := getKey(connection)
		class := &o.classes[key.class/session.ClassesPerDoubling]
		*class = append(*class, indexedConnection[T]{key.index, connection})
	}
	for position, class := range slices.Backward(o.classes[:]) {
		if len(class) == 0 {
			continue
		}
		slices.SortFunc(class, func(a, b indexedConnection[T]) int { return cmp.Compare(a.index, b.index) })
		for _, group := range rand.Perm((len(class) + writeGroupSize - 1) / writeGroupSize) {
			for _, entry := range class[group*writeGroupSize : min((group+1)*writeGroupSize, len(class))] {
				ordered = append(ordered, entry.connection)
			}
		}
		clear(class)
		o.classes[position] = class[:0]
	}
	return ordered
}
