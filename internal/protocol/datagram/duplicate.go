package datagram

import "zephra.example/zephra/internal/protocol/units"

// CreateDuplicate returns a packet with a frame that the caller also sends over the stream. It is not retried.
// The channel must be down, and flushed since.
func (c *Channel) CreateDuplicate(frame []byte) []byte {
	c.Queue(frame)
	packet := c.createPacket(units.Instant(1), true, false)
	c.abandonPath()
	return packet
}

// CreateProbe returns a packet without a frame, which the peer answers. Unlike Probe, it is not retried, and its answer
// leaves the channel down. The channel must be down, and flushed since.
func (c *Channel) CreateProbe() []byte {
	c.Probe()
	packet := c.createPacket(units.Instant(1), false, false)
	c.abandonPath()
	return packet
}
