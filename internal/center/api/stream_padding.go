package api

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// paddingLineCount lines of paddingLineSize bytes exceed the receive buffer of a socket that nobody reads.
	paddingLineCount = 512
	paddingLineSize  = 1024
	// maxUnsentSize keeps the node's own send buffer from taking the padding.
	maxUnsentSize = 16 << 10
	// minPaddingInterval bounds the traffic that refused readers cause.
	minPaddingInterval = 30 * time.Second
)

// streamPadding finds the readers that have stopped. Their kernels accept a stream's few bytes for minutes, so once a
// node refuses a stream, each open one sends enough comments to fill those buffers.
type streamPadding struct {
	requestCount atomic.Uint64
	limiter      rate.Sometimes
}

func newStreamPadding() *streamPadding {
	return &streamPadding{limiter: rate.Sometimes{Interval: minPaddingInterval}}
}

func (p *streamPadding) requestPadding() { p.limiter.Do(func() { p.requestCount.Add(1) }) }

// writeKeepalive writes a comment, or the padding if that was requested since the previous call.
func (e *eventStream) writeKeepalive() error {
	requestCount := e.server.padding.requestCount.Load()
	if requestCount == e.paddingCount {
		return e.writeText(":\n\n")
	}
	e.paddingCount = requestCount
	limitUnsentData(e.request.Context())
	line := ":" + strings.Repeat(" ", paddingLineSize-3) + "\n\n"
	for range paddingLineCount {
		if err := e.writeText(line); err != nil {
			return err
		}
	}
	return nil
}

// limitUnsentData makes writes to the connection of a request block once its peer accepts no data.
func limitUnsentData(ctx context.Context) {
	connection, isTLS := ctx.Value(connectionKey{}).(*tls.Conn)
	if !isTLS {
		return
	}
	if socket, isTCP := connection.NetConn().(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
			})
		}
	}
}
