package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/feed"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer"
	"zephra.example/zephra/internal/replication/replica"
)

// feedFlushPause lets the admissions of a reconnect storm share a request.
const feedFlushPause = time.Millisecond

// minTracedPartSize selects the later updates of a large entry, which repeat its index, from the heartbeats.
const minTracedPartSize = 1 << 10

// handleFeedMessages passes the feed's messages to handle, and logs its errors.
func handleFeedMessages(transport *peer.Transport, logger *slog.Logger, handle func(units.NodeID, []byte) error) {
	failureLog := rate.Sometimes{Interval: time.Second}
	transport.Handle(channelFeed, func(from units.NodeID, payload []byte) {
		if err := handle(from, payload); err != nil {
			failureLog.Do(func() { logger.Warn("dropped a message of the feed", "from", from, "error", err) })
		}
	})
}

// serveFeed makes a voter answer gateways. A stalled one stays silent, so that they move to another (R5).
func (n *node) serveFeed() {
	handleFeedMessages(n.transport, n.Logger, func(from units.NodeID, payload []byte) error {
		if n.watchdog.isStalled.Load() {
			return nil
		}
		return n.plane.Publisher.HandleRequest(clock.Now(), from, payload, n.log.Membership())
	})
}

// feedFollower drives a gateway's feed.Subscriber, and presents its view as a logReader.
type feedFollower struct {
	gateway       *controlplane.Gateway
	admission     *siteAdmission
	logger        *slog.Logger
	flushRequests signal
	// tokens holds the credential.Tokens of the view.
	tokens *atomic.Value

	// updateMutex orders the calls of admission.
	updateMutex sync.Mutex
	// mutex protects the fields below. statusChanged is closed and replaced when status changes.
	mutex             sync.Mutex
	view              feed.View
	unreachableVoters []units.NodeID
	status            consensus.Status
	statusChanged     chan struct{}
}

func (n *node) createFeedFollower() *feedFollower {
	follower := &feedFollower{
		admission: n.machine.admission, logger: n.Logger, flushRequests: make(signal, 1), tokens: &n.backend.tokens,
		statusChanged: make(chan struct{}),
	}
	follower.view.Membership.Members = n.Node.ListVoters()
	follower.gateway = controlplane.NewGateway(n.plane, n.Node.ID, n.Node.ListVoters(), follower)
	return follower
}

// run returns when ctx ends.
func (f *feedFollower) run(ctx context.Context, transport *peer.Transport) {
	subscriber := f.gateway.Subscriber
	transport.HandleDisconnect(channelFeed, subscriber.HandleReset)
	var firstSender atomic.Uint64 // The second voter's copy of an entry is not traced.
	handleFeedMessages(transport, f.logger, func(from units.NodeID, payload []byte) error {
		now, previousIndex := clock.Now(), f.Progress().AppliedIndex
		err := subscriber.HandleUpdate(now, from, payload)
		index := f.Progress().AppliedIndex
		if index > previousIndex || len(payload) >= minTracedPartSize && firstSender.Load() == uint64(from) {
			firstSender.Store(uint64(from))
			tracing.RecordSpan(history.Span{
				Kind: history.SpanFeed, Start: now, End: tracing.ReadTime(), Index: index, Count: len(payload),
			})
		}
		return err
	})
	for ticks := time.Tick(replica.HeartbeatInterval); ; time.Sleep(feedFlushPause) {
		subscriber.Flush(clock.Now())
		select {
		case <-ctx.Done():
			return
		case <-f.flushRequests:
		case <-ticks:
		}
	}
}

func (f *feedFollower) RequestFeedFlush() { f.flushRequests.notify() }

func (f *feedFollower) HandleView(view feed.View) {
	f.tokens.Store(view.Tokens)
	f.updateStatus(func() { f.view = view })
}

func (f *feedFollower) setUnreachableVoters(voters []units.NodeID) {
	f.updateStatus(func() { f.unreachableVoters = voters })
}

// updateStatus runs change under the mutex.
func (f *feedFollower) updateStatus(change func()) {
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	f.mutex.Lock()
	change()
	status := f.view.GetServingStatus(f.unreachableVoters)
	isStatusChanged := status != f.status
	if isStatusChanged {
		close(f.statusChanged)
		f.status, f.statusChanged = status, make(chan struct{})
	}
	f.mutex.Unlock()
	if isStatusChanged {
		logStatus(f.logger, status)
		f.admission.setCaughtUp(status.CaughtUp)
	}
}

func (f *feedFollower) WatchStatus() (consensus.Status, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.status, f.statusChanged
}

func (f *feedFollower) getView() feed.View {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.view
}

func (f *feedFollower) Membership() consensus.Membership { return f.getView().Membership }

func (f *feedFollower) Progress() consensus.Progress {
	index := f.getView().Version.Index
	return consensus.Progress{CommitIndex: index, AppliedIndex: index}
}
