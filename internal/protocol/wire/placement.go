package wire

import (
	"time"

	"zephra.example/zephra/internal/protocol/codec"
)

const (
	// MaxAddressLength admits any DNS name with a port.
	MaxAddressLength = 260
	maxTicketSize    = 64
	// WatchInterval is the period at which a site sends Watch.Ticket. A NAT may drop a UDP mapping after 30 s.
	WatchInterval = 20 * time.Second
)

// Move asks a site to open a session with another node. The site keeps the present one until it has a Welcome.
type Move struct {
	// Address is empty if the site should choose the node.
	Address string
}

// Watch replaces a site's spare connection. The site sends Ticket as a datagram to the node at Address, which returns
// it when the cluster has lost the site's own node. The site then moves there.
type Watch struct{ Address, Ticket string }

func (*Move) getType() byte  { return typeMove }
func (*Watch) getType() byte { return typeWatch }

func (m *Move) code(c *codec.Codec) { codec.String(c, 1, &m.Address, MaxAddressLength) }

func (m *Watch) code(c *codec.Codec) {
	codec.String(c, 1, &m.Address, MaxAddressLength)
	codec.String(c, 2, &m.Ticket, maxTicketSize)
}
