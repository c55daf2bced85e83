package siteserver

import (
	"time"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/units"
)

// A node is sent no site while it uses more than maxUtilization of its processors over about utilizationWindow, or
// more than maxQueuedCount connections wait for a handshake.
const (
	maxUtilization    = 0.85
	utilizationWindow = 2 * time.Second
	maxQueuedCount    = 64
)

// cpuMeter is a moving average of the part of its processors that this process uses.
type cpuMeter struct {
	measuredAt  units.Instant
	cpuTime     time.Duration
	utilization float64
}

func (m *cpuMeter) measureUtilization(now units.Instant) float64 {
	var total unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &total) // Linux always has this clock.
	cpuTime, elapsed := time.Duration(total.Nano()), now.Sub(m.measuredAt)
	if m.measuredAt != 0 && elapsed > 0 {
		newest := (cpuTime - m.cpuTime).Seconds() / elapsed.Seconds() / float64(parallel.CountCores())
		m.utilization += (newest - m.utilization) * min(elapsed.Seconds()/utilizationWindow.Seconds(), 1)
	}
	m.measuredAt, m.cpuTime = now, cpuTime
	return m.utilization
}

// RunPlacementTick runs a tick of Balancer, and sends its notices to the sites. The caller sends the report.
// Calls must not overlap.
func (s *Server) RunPlacementTick(isLeader bool) placement.Output {
	now := clock.Now()
	output := s.Balancer.RunTick(now, placement.Load{
		Capacity: ComputeConnectionLimit(s.config.DescriptorLimit),
		IsBusy:   s.cpu.measureUtilization(now) > maxUtilization || s.waiting.getCount() > maxQueuedCount,
		IsLeader: isLeader,
	})
	s.setResumptionKey(output.Report.ResumptionKey)
	s.hasLargeSurplus.Store(output.HasLargeSurplus)
	for _, notice := range output.Notices { // There are notices only once the socket has received tickets.
		s.datagrams.SendDatagrams([]netpoll.Datagram{{Data: notice.Ticket[:], Peer: netpoll.NewAddress(notice.To)}})
	}
	return output
}
