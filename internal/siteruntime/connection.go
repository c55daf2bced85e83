package siteruntime

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"zephra.example/zephra/internal/site"
	"zephra.example/zephra/internal/wire"
)

// connection is a site.Connection that moves socket writes off the control path.
type connection struct {
	stream *tls.Conn
	writes taskQueue
	cancel context.CancelCauseFunc
}

func (c *connection) Send(message wire.Message) {
	isAdded := c.writes.addTask(func() {
		if err := wire.WriteFrame(c.stream, message); err != nil {
			c.Abort(err)
		}
	})
	if !isAdded {
		c.Abort(fmt.Errorf("node is not reading: %d messages are waiting", queueCapacity))
	}
}

func (c *connection) Abort(reason error) { c.cancel(reason) }

// runSession authenticates socket and passes its messages to the site. It returns why the session ended.
func (r *runner) runSession(ctx context.Context, socket net.Conn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Closing the tls.Conn would first wait to write an alert.
	context.AfterFunc(ctx, func() { _ = socket.Close() })

	stream := tls.Client(socket, r.tlsConfig)
	handshakeContext, cancelHandshake := context.WithTimeout(ctx, site.HandshakeTimeout)
	err := stream.HandshakeContext(handshakeContext)
	cancelHandshake()
	if err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}

	r.callSite(func(now site.Time) { r.site.HandleConnect(now, &connection{stream: stream, cancel: cancel}) })
	defer r.callSite(func(site.Time) { r.site.HandleDisconnect() })
	for {
		message, err := wire.ReadFrame(stream)
		if err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		r.callSite(func(now site.Time) { r.site.HandleMessage(now, message) })
	}
}
