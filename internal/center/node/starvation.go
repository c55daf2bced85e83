package node

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/protocol/units"
)

// See journal/late-renewals.md.
const (
	starvationInterval = 500 * time.Millisecond
	// starvationSampleCount is the number of intervals over which CPU time is measured, and an overload must last.
	starvationSampleCount = 4
	// In a fleet of over 250,000 sites the overload must last for one interval for each sitesPerSample, because a
	// takeover costs that much more.
	sitesPerSample = 62_500
	// minLeadingSampleCount keeps the overload of a takeover from ending that leadership, and bounds the handovers.
	minLeadingSampleCount = 20
	// A leader is starved up to maxStarvedPercent of its requested CPU time. Its successor must get minGainPercent more.
	maxStarvedPercent = 75
	minGainPercent    = 20
	// minMeasuredSeconds is the requested CPU time below which the 10 ms ticks of /proc/stat give no percentage.
	minMeasuredSeconds = 0.2
)

// coreTimes holds the seconds for which the cores of this process have run, and for which their host has withheld them.
type coreTimes struct{ busy, stolen float64 }

// readCoreTimes returns zero if the kernel does not show them.
func readCoreTimes() (times coreTimes) {
	var cores unix.CPUSet
	directory, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil {
		return times
	}
	statistics, _ := directory.Stat()
	for index, core := range statistics.CPU {
		if cores.IsSet(int(index)) {
			times.busy += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
			times.stolen += core.Steal
		}
	}
	return times
}

// starvationDetector finds a leader that is overloaded because its host withholds CPU time. Its heartbeats may still be
// prompt, so the placement does not find it slow. A leader that is only busy stays, because its successor would be too.
type starvationDetector struct {
	samples []coreTimes
	// leadingCount and overloadedCount are the numbers of consecutive samples in those states.
	leadingCount, overloadedCount int
}

// addSample returns placement.Health.CPUPercent.
func (d *starvationDetector) addSample(times coreTimes, isLeader, isOverloaded bool) (cpuPercent int) {
	d.leadingCount++
	d.overloadedCount++
	if !isLeader {
		d.leadingCount = 0
	}
	if !isOverloaded {
		d.overloadedCount = 0
	}
	d.samples = append(d.samples[max(len(d.samples)-starvationSampleCount, 0):], times)
	busy, stolen := times.busy-d.samples[0].busy, times.stolen-d.samples[0].stolen
	if busy+stolen < minMeasuredSeconds {
		return 0
	}
	return max(int(100*busy/(busy+stolen)), 1)
}

// selectSuccessor returns the one of candidates with the most CPU time if the leader should hand over, and otherwise 0.
func (d *starvationDetector) selectSuccessor(
	ownPercent, siteCount int, candidates []units.NodeID, health map[units.NodeID]placement.Health,
) (successor units.NodeID) {
	if d.leadingCount < minLeadingSampleCount || ownPercent == 0 || ownPercent > maxStarvedPercent ||
		d.overloadedCount < max(starvationSampleCount, siteCount/sitesPerSample) {
		return 0
	}
	requiredPercent := ownPercent + minGainPercent
	for _, candidate := range candidates {
		if percent := health[candidate].CPUPercent; percent >= requiredPercent {
			successor, requiredPercent = candidate, percent+1
		}
	}
	if successor != 0 {
		d.leadingCount = 0 // A failed transfer is repeated no sooner.
	}
	return successor
}

// handOverIfStarved is the worker of a voter's starvationDetector. It returns when ctx ends.
func (n *node) handOverIfStarved(ctx context.Context) {
	var detector starvationDetector
	for ticks := time.Tick(starvationInterval); n.log.group != nil; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		percent := detector.addSample(readCoreTimes(), n.log.getStatus().IsLeader, n.plane.IsOverloaded())
		n.sites.Balancer.SetCPUPercent(percent)
		ready, _ := n.supervisor.readyNodes.Load().([]units.NodeID)
		isUnready := func(voter units.NodeID) bool { return !slices.Contains(ready, voter) }
		candidates := slices.DeleteFunc(n.listVoters(), isUnready)
		health := n.timings.getHealth()
		if successor := detector.selectSuccessor(percent, n.countSites(), candidates, health); successor != 0 {
			transferContext, cancel := context.WithTimeout(ctx, handoverTimeout)
			err := n.log.group.TransferLeadership(transferContext, successor)
			cancel()
			n.Logger.Warn("resigning; the leader is behind, and its host withholds CPU time",
				"cpu_percent", percent, "successor", successor, "error", err)
		}
	}
}
