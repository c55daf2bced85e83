package siteserver

import (
	"sync/atomic"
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

// pollMeter holds the start times of the loop's two newest polls, each as a units.Instant.
type pollMeter struct{ previousAt, newestAt atomic.Int64 }

func (m *pollMeter) recordPoll(now units.Instant) { m.previousAt.Store(m.newestAt.Swap(int64(now))) }

// measureLag returns the longer of the last complete pass of the loop and the running one.
func (m *pollMeter) measureLag(now units.Instant) time.Duration {
	previousAt, newestAt := units.Instant(m.previousAt.Load()), units.Instant(m.newestAt.Load())
	if previousAt == 0 {
		return 0
	}
	return max(newestAt.Sub(previousAt), now.Sub(newestAt))
}

// RunPlacementTick runs a tick of Balancer, and sends its notices to the sites. The caller sends the report.
// Calls must not overlap.
func (s *Server) RunPlacementTick(isLeader bool) placement.Output {
	now := clock.Now()
	isSaturated := s.cpu.measureUtilization(now) > maxUtilization
	output := s.Balancer.RunTick(now, placement.Load{
		Capacity: ComputeConnectionLimit(s.config.DescriptorLimit),
		IsBusy:   isSaturated || s.waiting.getCount() > maxQueuedCount,
		IsLeader: isLeader,
		Lag:      s.polls.measureLag(now),
	})
	s.setResumptionKey(output.Report.ResumptionKey)
	s.hasLargeSurplus.Store(output.HasLargeSurplus)
	s.isFull.Store(output.IsLoadedVoter && (output.HasLargeSurplus || isSaturated))
	for _, notice := range output.Notices { // There are notices only once the socket has received tickets.
		s.datagrams.SendDatagrams([]netpoll.Datagram{{Data: notice.Ticket[:], Peer: netpoll.NewAddress(notice.To)}})
	}
	return output
}
