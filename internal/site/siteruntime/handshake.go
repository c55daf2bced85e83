package siteruntime

import (
	"context"
	"crypto/tls"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// handshakeQueue limits a process's TLS handshakes that compute at once. Those of a mass reconnect then wait here and
// not in the scheduler, where they would delay the control steps of all sites. See journal/site-cost.md.
type handshakeQueue struct {
	slots *semaphore.Weighted
	// admission lets only one new handshake wait for a slot, so those that have started finish first.
	admission *semaphore.Weighted
}

func newHandshakeQueue(slotCount int) *handshakeQueue {
	return &handshakeQueue{slots: semaphore.NewWeighted(int64(slotCount)), admission: semaphore.NewWeighted(1)}
}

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
	if err := q.admission.Acquire(ctx, 1); err != nil {
		return err
	}
	slot := &handshakeSlot{ctx: ctx, slots: q.slots}
	err := slot.acquire()
	q.admission.Release(1)
	if err != nil {
		return err
	}
	plain.handshake = slot
	err = stream.Handshake()
	plain.handshake = nil
	slot.release()
	return err
}
