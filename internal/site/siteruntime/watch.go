package siteruntime

import (
	"context"
	"errors"
	"net"

	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/dialer"
)

// maxNoticeSize exceeds the size of any ticket.
const maxNoticeSize = 128

// watchSocket is a dialer.WatchSocket. It opens in the background, because its address may need a DNS query.
type watchSocket struct {
	cancel context.CancelFunc
	// socket is nil until it is open, and unsent is the newest packet until then. runner.mutex guards both.
	socket *socket
	unsent []byte
}

// OpenWatch implements dialer.Network.
func (n *network) OpenWatch(nodeIndex int) dialer.WatchSocket {
	ctx, cancel := context.WithCancel(n.ctx)
	watch, address := &watchSocket{cancel: cancel}, n.getDialAddress(nodeIndex)
	go func() {
		if err := n.readNotices(ctx, watch, address); ctx.Err() == nil {
			n.logger.Warn("cannot watch the session's node", "watcher", address, "error", err)
			n.recordSocketFailure(err)
		}
	}()
	return watch
}

func (n *network) readNotices(ctx context.Context, watch *watchSocket, address string) error {
	plain, err := (&net.Dialer{LocalAddr: n.getDatagramSource()}).DialContext(ctx, "udp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = plain.Close() })
	opened, err := newSocket(plain.(*net.UDPConn))
	if err != nil {
		return err
	}
	n.callSite(func(controller.Time) {
		watch.socket = opened
		watch.SendDatagram(watch.unsent)
	})
	for buffer := make([]byte, maxNoticeSize); ; {
		// Other errors report ICMP messages, which the next ticket covers.
		switch size, err := opened.Read(buffer); {
		case errors.Is(err, net.ErrClosed):
			return err
		case err == nil:
			n.callSite(func(now controller.Time) { n.dialer.HandleNotice(now.Instant, buffer[:size]) })
		}
	}
}

func (w *watchSocket) SendDatagram(packet []byte) {
	if w.socket == nil {
		w.unsent = packet
		return
	}
	_, _ = w.socket.Write(packet)
}

func (w *watchSocket) Close() { w.cancel() }
