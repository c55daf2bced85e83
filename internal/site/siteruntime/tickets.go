package siteruntime

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"time"

	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/dialer"
)

// A node issues a ticket only in a handshake, and it lasts for 7 days. A session may last for months, so a site makes a
// further handshake with its node after one to two times ticketRefreshDelay.
const ticketRefreshDelay = 36 * time.Hour

// scheduleTicketRefresh holds a timer and no goroutine, until the network's context ends.
func (n *network) scheduleTicketRefresh() {
	time.AfterFunc(ticketRefreshDelay+rand.N(ticketRefreshDelay), func() {
		if n.ctx.Err() == nil {
			n.refreshTicket()
			n.scheduleTicketRefresh()
		}
	})
}

// refreshTicket ignores failures. Without a ticket, the next connection only needs a full handshake.
func (n *network) refreshTicket() {
	var session *connection
	n.callSite(func(controller.Time) { session, _ = n.dialer.GetSession().(*connection) })
	if session == nil || !n.ReserveSocket() {
		return
	}
	defer n.ReleaseSocket()
	ctx, cancel := context.WithTimeout(n.ctx, dialer.HandshakeTimeout)
	defer cancel()
	n.fetchTicket(ctx, session.address)
}

// fetchTicket makes a handshake with the node at address, and opens no session.
func (r *runner) fetchTicket(ctx context.Context, address string) {
	plain, err := r.dialAddress(ctx, address)
	if err != nil {
		return
	}
	defer plain.Close()
	defer context.AfterFunc(ctx, func() { _ = plain.Close() })()
	stream := tls.Client(plain, r.tickets.NewClientConfig())
	if err := stream.HandshakeContext(ctx); err != nil {
		r.tickets.HandleFailure(err)
	} else if stream.CloseWrite() == nil {
		_, _ = stream.Read(make([]byte, 1)) // The ticket precedes the node's close.
	}
}
