package siteruntime

import (
	"context"
	"crypto/tls"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// handshakeSlot is one connection's use of the process's semaphore for TLS handshakes. A handshake holds a slot while
// it computes, and none while it waits for its node. The handshakes of a mass reconnect therefore queue here and not
// in the scheduler, where they would delay the control steps of all sites. See journal/site-cost.md.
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
func runHandshake(ctx context.Context, stream *tls.Conn, plain *socket, slots *semaphore.Weighted) error {
	slot := &handshakeSlot{ctx: ctx, slots: slots}
	if err := slot.acquire(); err != nil {
		return err
	}
	plain.handshake = slot
	err := stream.Handshake()
	plain.handshake = nil
	slot.release()
	return err
}
