package dst

import (
	"slices"

	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/site/controller"
)

// blockedDatagramProbability is the share of connections whose network passes no UDP.
const blockedDatagramProbability = 0.3

// OpenDatagrams implements dialer.Connection.
func (c *connection) OpenDatagrams() *datagram.Secret {
	c.blocksDatagrams = c.sim.drawBool(blockedDatagramProbability)
	return &c.secret
}

// SendDatagram implements dialer.Connection.
func (c *connection) SendDatagram(packet []byte) {
	if c.blocksDatagrams {
		return
	}
	packet = slices.Clone(packet)
	contactAt := c.controller.receivedAt
	c.sim.sendDatagram(&c.controller.host, &c.node.host, c.node.process, func() {
		output, exists := c.node.control.Sessions.FindOutput(packet).(nodeOutput)
		if !exists {
			return
		}
		c.node.pendingContactAt = contactAt
		if _, err := output.session.HandleDatagram(c.node.readClock(), slices.Clone(packet)); err != nil {
			output.session.Refuse(err)
		}
		output.session.PublishRecord()
		output.drainOutbox()
	})
}

// nodeOutput is the session.Output of a connection.
type nodeOutput struct{ *connection }

func (o nodeOutput) SendDatagram(packet []byte) {
	site, packet := o.controller, slices.Clone(packet)
	o.sim.sendDatagram(&o.node.host, &site.host, site.process, o.bindToSite(func(now controller.Time) {
		site.receivedAt = o.sim.now
		site.dialer.HandleDatagram(now, o.link, slices.Clone(packet))
	}))
}
