package siteruntime

import (
	"context"
	"slices"
	"time"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/site/controller"
)

// search races attempts at different nodes. It never abandons a handshake for a newer one, and has at most
// one at each node, so slow nodes do not multiply their own load. See journal/site-standby.md.
type search struct {
	*dialer
	// pending is in start order. Each attempt beyond one holds one of Process.extraSockets.
	pending     []*attempt
	finished    chan *attempt
	nextAttempt *time.Timer
}

// findNode returns the first connection that is welcomed, or nil once ctx ends.
// It starts with spare at once or, if that is nil, dials after delay.
func (d *dialer) findNode(ctx context.Context, spare *connection, delay time.Duration) *connection {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &search{dialer: d, finished: make(chan *attempt), nextAttempt: time.NewTimer(delay)}
	defer s.removeAttempts(func(*attempt) bool { return true })
	if spare != nil {
		d.schedule.SetAttempt(clock.Now(), spare.nodeIndex)
		s.startAttempt(ctx, &attempt{nodeIndex: spare.nodeIndex, connection: spare})
	}
	for {
		select {
		case <-s.nextAttempt.C:
			s.dialNextNode(ctx)
		case a := <-s.finished:
			if a.err == nil {
				d.schedule.SetAttempt(a.startedAt, a.nodeIndex)
				return a.connection
			}
			s.handleFailure(a)
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *search) startAttempt(ctx context.Context, a *attempt) {
	attemptContext, cancel := context.WithTimeout(ctx, controller.HandshakeTimeout)
	a.startedAt, a.cancel, s.pending = clock.Now(), cancel, append(s.pending, a)
	s.nextAttempt.Reset(controller.DialInterval)
	go func() {
		if a.err = s.runAttempt(attemptContext, a); a.err != nil && a.connection != nil {
			a.connection.Abort(a.err)
		}
		select {
		case s.finished <- a:
		case <-ctx.Done():
			if a.err == nil {
				a.connection.Abort(ctx.Err())
			}
		}
	}()
}

func (s *search) handleFailure(failed *attempt) {
	s.callSite(func(now controller.Time) { s.site.HandleFailure(now, failed.err) })
	if len(s.pending) > 0 && failed == s.pending[len(s.pending)-1] {
		s.logFailure(failed.nodeIndex, failed.err)
		s.nextAttempt.Reset(s.schedule.EndAttempt(clock.Now(), failed.isConnected.Load()))
	}
	s.removeAttempts(func(a *attempt) bool { return a == failed })
}

// dialNextNode starts an attempt, unless the pending ones have not reached controller.BusyInterval or no descriptor is free.
func (s *search) dialNextNode(ctx context.Context) {
	s.nextAttempt.Reset(controller.DialInterval)
	var connectedNodes []int
	var isRecent, hasAnswered bool
	var slowDial *attempt
	for _, a := range s.pending {
		if a.isConnected.Load() {
			connectedNodes = append(connectedNodes, a.nodeIndex)
			isRecent, hasAnswered = clock.Now().Sub(a.startedAt) < controller.BusyInterval, a.hasAnswered.Load()
		} else if slowDial == nil {
			slowDial = a
		}
	}
	if len(connectedNodes) >= len(s.process.config.Nodes) || isRecent && (hasAnswered || len(connectedNodes) > 1) {
		return
	}
	// The oldest unanswered dial continues, so that a link with a round trip above site.DialInterval connects too.
	s.removeAttempts(func(a *attempt) bool { return a != slowDial && !a.isConnected.Load() })
	if !s.reserveSocket() {
		s.removeAttempts(func(a *attempt) bool { return a == slowDial })
		if !s.reserveSocket() {
			return
		}
	}
	nodeIndex := s.schedule.StartAttempt(clock.Now())
	for slices.Contains(connectedNodes, nodeIndex) {
		nodeIndex = s.schedule.StartAttempt(clock.Now())
	}
	s.startAttempt(ctx, &attempt{nodeIndex: nodeIndex})
}

func (s *search) reserveSocket() bool {
	return len(s.pending) == 0 || s.process.extraSockets.TryAcquire(1)
}

// removeAttempts cancels the pending attempts that match.
func (s *search) removeAttempts(isMatch func(*attempt) bool) {
	extraCount := max(len(s.pending)-1, 0)
	s.pending = slices.DeleteFunc(s.pending, func(a *attempt) bool {
		if !isMatch(a) {
			return false
		}
		a.cancel()
		return true
	})
	s.process.extraSockets.Release(int64(extraCount - max(len(s.pending)-1, 0)))
}
