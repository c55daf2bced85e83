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

// ComputeConnectionLimit returns the maximum number of site connections of a node. It reserves a tenth of
// descriptorLimit for storage, peers and the API, because a voter that cannot open a log file exits.
func ComputeConnectionLimit(descriptorLimit int) int { return descriptorLimit / 10 * 9 }

// countConnection increments connectionCount, also when it returns an error.
func (s *Server) countConnection() error {
	if limit := ComputeConnectionLimit(s.config.DescriptorLimit); s.connectionCount.Add(1) > int64(limit) {
		return fmt.Errorf(
			"this node has %d site connections, the maximum for its open-file limit of %d; "+
				"raise the limit or add gateways",
			limit,
			s.config.DescriptorLimit,
		)
	}
	return nil
}
