package gateway

import (
	"net"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/platform/clock"
)

// RunPlacementTick runs a tick of Balancer, and sends its notices to the sites. The caller sends the report.
func (s *Server) RunPlacementTick() placement.Output {
	output := s.Balancer.RunTick(clock.Now(), placement.Load{
		Capacity: ComputeConnectionLimit(s.config.DescriptorLimit), QueuedCount: len(s.handshakeQueue),
	})
	for _, notice := range output.Notices { // There are notices only once the socket has received tickets.
		_, _ = s.datagrams.writers[0].WriteTo(notice.Ticket[:], nil, net.UDPAddrFromAddrPort(notice.To))
	}
	return output
}
