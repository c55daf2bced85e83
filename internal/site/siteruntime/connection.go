package siteruntime

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/dialer"
)

// failureLogInterval is the least time between two log records of one site about one node.
const failureLogInterval = time.Minute

const maxLearnedNodeCount = 1024

// spareKeepAlive keeps an idle connection in NAT tables, and finds a node that has lost power.
var spareKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 10 * time.Second, Count: 3}

// network is the dialer.Network of one site. Its connections end with ctx.
type network struct {
	*runner
	ctx context.Context
	// learnedNodes holds the addresses that nodes have named and that are not configured.
	learnedNodes []string
	// loggedAt has an entry for each configured node, and one for all learned ones.
	loggedAt []units.Instant
}

// FindNode implements dialer.Network.
func (n *network) FindNode(address string) (nodeIndex int, exists bool) {
	configured := n.process.config.Nodes
	if index := slices.Index(configured, address); index >= 0 {
		return index, true
	}
	if !slices.Contains(n.learnedNodes, address) && len(n.learnedNodes) < maxLearnedNodeCount {
		n.learnedNodes = append(n.learnedNodes, address)
	}
	index := slices.Index(n.learnedNodes, address)
	return len(configured) + index, index >= 0
}

func (n *network) getNodeAddress(nodeIndex int) string {
	configured := n.process.config.Nodes
	if nodeIndex < len(configured) {
		return configured[nodeIndex]
	}
	return n.learnedNodes[nodeIndex-len(configured)]
}

func (n *network) getDialAddress(nodeIndex int) string {
	return n.settings.GetDialAddress(n.getNodeAddress(nodeIndex))
}

func (n *network) Dial(link *dialer.Link) dialer.Connection {
	ctx, cancel := context.WithCancelCause(n.ctx)
	c := &connection{runner: n.runner, link: link, address: n.getDialAddress(link.NodeIndex), ctx: ctx, cancel: cancel}
	go func() {
		if err := c.openStream(); err != nil {
			c.reportClose(err)
			return
		}
		go c.readMessages() // A new goroutine does not keep the large stack of the handshake.
	}()
	return c
}

func (n *network) ReserveSocket() bool { return n.process.extraSockets.TryAcquire(1) }

func (n *network) ReleaseSocket() { n.process.extraSockets.Release(1) }

func (n *network) ReportFailure(nodeIndex int, reason error) {
	loggedAt := &n.loggedAt[min(nodeIndex, len(n.loggedAt)-1)]
	if now := clock.Now(); *loggedAt == 0 || now.Sub(*loggedAt) >= failureLogInterval {
		*loggedAt = now
		n.logger.Warn("connection failed", "node", n.getNodeAddress(nodeIndex), "error", reason)
	}
}

// connection is the TLS stream of a dialer.Link.
type connection struct {
	*runner
	link    *dialer.Link
	address string
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// stream is set before the handshake is reported, and so before the first write.
	stream *tls.Conn
	// datagrams is set by OpenDatagrams.
	datagrams *socket
}

func (r *runner) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	return auth.DialFromAddress(ctx, r.settings.SourceAddress, address, r.settings.Proxy, r.settings.ID)
}

func (c *connection) openStream() error {
	plain, err := c.dialAddress(c.ctx, c.address)
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { _ = plain.Close() })
	socket, err := newSocket(plain.(*net.TCPConn))
	if err == nil && c.link.IsSpare {
		err = plain.(*net.TCPConn).SetKeepAliveConfig(spareKeepAlive)
	}
	if err != nil {
		return err
	}
	c.callSite(func(now controller.Time) {
		c.link.SourceAddress = plain.LocalAddr().String()
		c.dialer.HandleConnect(now, c.link)
	})
	c.stream = tls.Client(socket, c.tickets.NewClientConfig())
	if err := c.process.handshakes.runHandshake(c.ctx, c.stream, socket); err != nil {
		if c.ctx.Err() == nil {
			c.tickets.HandleFailure(err)
		}
		return fmt.Errorf("TLS handshake: %w", err)
	}
	c.observeEpoch(c.stream.ConnectionState())
	c.callSite(func(now controller.Time) { c.dialer.HandleHandshake(now, c.link) })
	return nil
}

func (c *connection) readMessages() {
	var reader wire.FrameReader
	for {
		message, err := reader.ReadFrame(c.stream)
		if err != nil {
			c.reportClose(err)
			return
		}
		if _, isRenew := message.(*wire.Renew); isRenew {
			c.renewEarly()
			continue
		}
		c.callSite(func(now controller.Time) { c.dialer.HandleMessage(now, c.link, message) })
	}
}

func (c *connection) reportClose(err error) {
	c.callSite(func(now controller.Time) { c.dialer.HandleClose(now, c.link, cmp.Or(context.Cause(c.ctx), err)) })
}

// WriteFrames implements dialer.Connection.
func (c *connection) WriteFrames(frames []byte) {
	if _, err := c.stream.Write(frames); err != nil {
		c.Abort(err)
	}
}

// Abort closes the socket without a TLS alert.
func (c *connection) Abort(reason error) { c.cancel(reason) }
