package siteruntime

import (
	"context"
	"errors"
	"net"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/site/controller"
)

// OpenDatagrams implements dialer.Connection. Any failure leaves the session on its stream.
func (c *connection) OpenDatagrams() *datagram.Secret {
	if !c.hasDatagrams {
		return nil
	}
	secret, err := c.openDatagramSocket()
	if err != nil {
		c.logger.Warn("the session uses only TCP", "error", err)
		c.recordSocketFailure(err)
		return nil
	}
	go c.readDatagrams()
	return secret
}

func (c *connection) openDatagramSocket() (*datagram.Secret, error) {
	state := c.stream.ConnectionState()
	material, err := state.ExportKeyingMaterial(datagram.ExporterLabel, nil, len(datagram.Secret{}))
	if err != nil {
		return nil, err
	}
	plain, err := net.DialUDP("udp", c.getDatagramSource(), (*net.UDPAddr)(c.stream.RemoteAddr().(*net.TCPAddr)))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(c.ctx, func() { _ = plain.Close() })
	c.datagrams, err = newSocket(plain)
	return (*datagram.Secret)(material), err
}

// getDatagramSource returns the local address of a new UDP socket.
func (r *runner) getDatagramSource() *net.UDPAddr {
	return &net.UDPAddr{IP: r.settings.SourceAddress.AsSlice()}
}

func (r *runner) recordSocketFailure(reason error) {
	r.appendRecord(history.Record{SocketFailure: &history.SocketFailure{Reason: reason.Error()}})
}

func (c *connection) readDatagrams() {
	buffer := make([]byte, datagram.MaxPacketSize)
	for {
		// Other errors report ICMP messages, which the channel's retries cover.
		switch size, err := c.datagrams.Read(buffer); {
		case errors.Is(err, net.ErrClosed):
			return
		case err == nil:
			c.callSite(func(now controller.Time) { c.dialer.HandleDatagram(now, c.link, buffer[:size]) })
		}
	}
}

// SendDatagram implements dialer.Connection. The channel treats a failed write as a loss.
func (c *connection) SendDatagram(packet []byte) { _, _ = c.datagrams.Write(packet) }
