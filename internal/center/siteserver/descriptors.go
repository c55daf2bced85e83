package siteserver

import (
	"fmt"
	"syscall"
)

// ReadDescriptorLimit returns the open-file limit of this process.
func ReadDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<30)), err
}

// getSpareLimit returns the number of connections beyond which each new one displaces a spare connection.
func (s *Server) getSpareLimit() int { return s.config.DescriptorLimit / 3 * 2 }

// ComputeConnectionLimit returns the number of sites that a node has room for. It reserves a tenth of
// descriptorLimit for storage, peers and the API, because a voter that cannot open a log file exits.
func ComputeConnectionLimit(descriptorLimit int) int { return descriptorLimit / 10 * 9 }

// minGatewayReserve is the number of descriptors that a gateway keeps for its peers and the API, if a tenth is more.
const minGatewayReserve = 1024

// computeAcceptLimit returns the number of connections from which a node refuses further ones. A gateway has no storage,
// so the sites of a lost zone may use up to half of its reserve. Placement moves that surplus on.
func computeAcceptLimit(descriptorLimit int, isGateway bool) int {
	limit := ComputeConnectionLimit(descriptorLimit)
	if isGateway {
		return max(limit, descriptorLimit-max(descriptorLimit/20, minGatewayReserve))
	}
	return limit
}

// countConnection increments connectionCount, also when it returns an error.
func (s *Server) countConnection() error {
	limit := computeAcceptLimit(s.config.DescriptorLimit, s.config.IsGateway)
	if s.connectionCount.Add(1) > int64(limit) {
		return fmt.Errorf(
			"this node has %d site connections, the maximum for its open-file limit of %d; "+
				"raise the limit or add gateways",
			limit,
			s.config.DescriptorLimit,
		)
	}
	return nil
}
