package dialer

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// firstWatchInterval is the delay before the first repetition of a ticket, which no packet acknowledges.
const firstWatchInterval = time.Second

// WatchSocket is a UDP socket to a node. Its methods do not block or call the Dialer.
type WatchSocket interface {
	SendDatagram(packet []byte)
	Close()
}

// watchState is the site's side of a wire.Watch. ticket is empty without one.
type watchState struct {
	ticket    string
	nodeIndex int
	// socket is nil until the session has shown that the network passes UDP.
	socket WatchSocket
	sendAt units.Instant
}

func (d *Dialer) handleWatch(now units.Instant, message *wire.Watch) {
	d.closeWatch()
	if nodeIndex, exists := d.config.Network.FindNode(message.Address); exists && d.config.HasSpare {
		d.watch = watchState{ticket: message.Ticket, nodeIndex: nodeIndex}
		// An overloaded node looks like a network without UDP, and must not get a second handshake from every site.
		d.spare.minDelay = spareFullDelay
		if d.spare.link == nil && d.spare.deadline != 0 {
			d.scheduleSpare(now, spareFullDelay)
		}
	}
}

// continueWatch sends the ticket if that is due. The site's tick calls it often enough.
func (d *Dialer) continueWatch(now units.Instant) {
	watch, interval := &d.watch, wire.WatchInterval
	if watch.ticket == "" || now < watch.sendAt {
		return
	}
	if watch.socket == nil {
		if channel := d.session.path.channel; channel == nil || !channel.IsUp() {
			return
		}
		d.disableSpare(errCancelled)
		d.session.isWatched = true
		watch.socket, interval = d.config.Network.OpenWatch(watch.nodeIndex), firstWatchInterval
	}
	watch.socket.SendDatagram([]byte(watch.ticket))
	watch.sendAt = now.Add(interval)
}

// HandleNotice processes a packet from a WatchSocket. The site's own ticket means that the cluster has lost its node.
func (d *Dialer) HandleNotice(now units.Instant, packet []byte) {
	if d.watch.socket != nil && string(packet) == d.watch.ticket {
		d.dialAssignedNode(now, d.watch.nodeIndex)
	}
}

// closeWatchSocket keeps the ticket, so the next continueWatch opens another socket.
func (d *Dialer) closeWatchSocket() {
	if d.watch.socket != nil {
		d.watch.socket.Close()
	}
	d.watch.socket, d.watch.sendAt = nil, 0
}

func (d *Dialer) closeWatch() {
	d.closeWatchSocket()
	d.watch = watchState{}
}
