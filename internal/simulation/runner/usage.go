package runner

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/history"
	"zephra.example/zephra/internal/simulation/load"
)

// traffic holds cumulative counters of network interfaces.
type traffic struct{ receivedBytes, packetCount uint64 }

// readMachineTraffic sums this machine's interfaces other than loopback. Linux keeps no such counters for a process.
func readMachineTraffic() (traffic, error) {
	self, err := procfs.Self()
	if err != nil {
		return traffic{}, err
	}
	devices, err := self.NetDev()
	delete(devices, "lo")
	total := devices.Total()
	return traffic{total.RxBytes, total.RxPackets + total.TxPackets}, err
}

// readNoTraffic serves a node that shares its machine, whose counters would include every other process.
func readNoTraffic() (traffic, error) { return traffic{}, nil }

// recordUsage records the node's resource use every second until ctx ends.
func recordUsage(
	ctx context.Context, node *deployment.Node, nodeIndex int, readTraffic func() (traffic, error),
	recorder history.Recorder,
) {
	since, previous := clock.Now(), node.GetUsage()
	previousTraffic, err := readTraffic()
	for err == nil && load.SleepUntil(ctx, since.Add(time.Second)) {
		now, current := clock.Now(), node.GetUsage()
		var currentTraffic traffic
		currentTraffic, err = readTraffic()
		if err != nil {
			break
		}
		recorder.Append(history.Record{Time: now, Usage: &history.Usage{
			NodeID: nodeIndex + 1, Since: since, CPUTime: current.CPUTime - previous.CPUTime,
			RSSBytes: current.RSSBytes, MaxRSSBytes: current.MaxRSSBytes, DiskBytes: node.MeasureDiskBytes(),
			ReceivedBytes: currentTraffic.receivedBytes - previousTraffic.receivedBytes,
			PacketCount:   currentTraffic.packetCount - previousTraffic.packetCount,
		}})
		since, previous, previousTraffic = now, current, currentTraffic
	}
	recordFailure(recorder, "process", err)
}
