package siteruntime

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// maxWaitingCount handshakes take a free processor about 100 ms. Searches start no attempt while more wait, because that
// would expire in the queue, and its site would add another after each dialer.DialInterval.
const maxWaitingCount = 128

// handshakeQueue limits a process's TLS handshakes that compute at once. Those of a mass reconnect then wait here and
// not in the scheduler, where they would delay the control steps of all sites. See journal/site-cost.md.
type handshakeQueue struct {
	slots *semaphore.Weighted
	// admission lets only one new handshake wait for a slot, so those that have started finish first.
	admission *semaphore.Weighted
	// waitingCount is the number of handshakes that wait for their first slot.
	waitingCount atomic.Int32
}

func newHandshakeQueue(slotCount int) *handshakeQueue {
	return &handshakeQueue{slots: semaphore.NewWeighted(int64(slotCount)), admission: semaphore.NewWeighted(1)}
}

func (q *handshakeQueue) hasBacklog() bool { return q.waitingCount.Load() > maxWaitingCount }

// handshakeSlot is held while a handshake computes, and not while it waits for its node.
type handshakeSlot struct {
	ctx    context.Context
	slots  *semaphore.Weighted
	isHeld bool
}

// acquire fails once the attempt is cancelled, which saves the rest of its handshake.
func (h *handshakeSlot) acquire() error {
	if h.isHeld {
		return nil
	}
	err := h.slots.Acquire(h.ctx, 1)
	h.isHeld = err == nil
	// The scheduler runs each new holder next, so without a yield it would rarely reach the readers of sockets.
	runtime.Gosched()
	return err
}

func (h *handshakeSlot) release() {
	if h.isHeld {
		h.slots.Release(1)
		h.isHeld = false
	}
}

// runHandshake completes the handshake of stream, whose connection is plain.
func (q *handshakeQueue) runHandshake(ctx context.Context, stream *tls.Conn, plain *socket) error {
	slot := &handshakeSlot{ctx: ctx, slots: q.slots}
	if err := q.admitHandshake(slot); err != nil {
		return err
	}
	plain.handshake = slot
	err := stream.Handshake()
	plain.handshake = nil
	slot.release()
	return err
}

func (q *handshakeQueue) admitHandshake(slot *handshakeSlot) error {
	q.waitingCount.Add(1)
	defer q.waitingCount.Add(-1)
	if err := q.admission.Acquire(slot.ctx, 1); err != nil {
		return err
	}
	defer q.admission.Release(1)
	return slot.acquire()
}
