package siteruntime

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

// connection is a site.Connection to the node at nodeIndex of siteconfig.Config.Nodes.
type connection struct {
	nodeIndex int
	socket    *socket
	stream    *tls.Conn
	reader    wire.FrameReader
	// frameStorage holds each outgoing frame that fits.
	frameStorage [256]byte

	// helloSentAt and welcome are set by exchangeHello.
	helloSentAt controller.Time
	welcome     *wire.Welcome

	closeOnce   sync.Once
	closeReason error
}

// dialNode returns a connection that has not started its TLS handshake.
func (r *runner) dialNode(ctx context.Context, nodeIndex int) (*connection, error) {
	address := r.settings.GetDialAddress(r.process.config.Nodes[nodeIndex])
	plain, err := auth.DialTCP(ctx, address, r.settings.Proxy, r.settings.ID)
	if err != nil {
		return nil, err
	}
	socket, err := newSocket(plain.(*net.TCPConn))
	if err != nil {
		_ = plain.Close()
		return nil, err
	}
	return &connection{nodeIndex: nodeIndex, socket: socket, stream: tls.Client(socket, r.tlsConfig)}, nil
}

// exchangeHello sends Hello and reads Welcome.
func (c *connection) exchangeHello(now controller.Time, siteID string) error {
	c.helloSentAt = now
	if err := wire.WriteFrame(c.stream, controller.CreateHello(siteID)); err != nil {
		return err
	}
	message, err := c.reader.ReadFrame(c.stream)
	if _, isTakeover := message.(*wire.Takeover); isTakeover { // It crossed Hello on a spare connection.
		message, err = c.reader.ReadFrame(c.stream)
	}
	if err == nil {
		c.welcome, err = controller.ParseWelcome(message)
	}
	return err
}

// Send omits Hello, because a connection reaches the site only after exchangeHello.
func (c *connection) Send(message wire.Message) {
	if _, isHello := message.(*wire.Hello); isHello {
		return
	}
	if _, err := c.stream.Write(wire.AppendFrame(c.frameStorage[:0], message)); err != nil {
		c.Abort(err)
	}
}

// Abort closes the socket without a TLS alert. The first reason stays in closeReason.
func (c *connection) Abort(reason error) {
	c.closeOnce.Do(func() {
		c.closeReason = reason
		_ = c.socket.Close()
	})
}

// abortWhenDone aborts the connection if ctx ends before the call of stop.
func (c *connection) abortWhenDone(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { c.Abort(ctx.Err()) })
}

// runSession passes the messages of a welcomed connection to the site. It returns why the session ended.
func (r *runner) runSession(ctx context.Context, c *connection) error {
	defer c.abortWhenDone(ctx)()
	r.callSite(func(now controller.Time) {
		r.site.HandleConnect(c.helloSentAt, c)
		r.site.HandleMessage(now, c.welcome)
	})
	defer r.callSite(func(controller.Time) { r.site.HandleDisconnect() })
	for {
		message, err := c.reader.ReadFrame(c.stream)
		if err != nil {
			c.Abort(err)
			return c.closeReason
		}
		r.callSite(func(now controller.Time) { r.site.HandleMessage(now, message) })
	}
}
