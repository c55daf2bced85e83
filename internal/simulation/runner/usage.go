package runner

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
)

// traffic holds cumulative counters of a network interface.
type traffic struct{ receivedBytes, packetCount uint64 }

// newTrafficReader returns a reader of the interface through which this machine reaches peerAddress. Linux keeps no
// such counters for a process, and a sum of all interfaces would count a tunnel's packets twice.
func newTrafficReader(peerAddress string) (func() (traffic, error), error) {
	device, err := findInterface(peerAddress)
	if err != nil || device.Flags&net.FlagLoopback != 0 {
		return readNoTraffic, err
	}
	return func() (traffic, error) { return readInterfaceTraffic(device.Name) }, nil
}

func findInterface(peerAddress string) (net.Interface, error) {
	socket, err := net.Dial("udp", peerAddress) // This selects a route, and sends nothing.
	if err != nil {
		return net.Interface{}, err
	}
	defer socket.Close()
	source, _, _ := net.SplitHostPort(socket.LocalAddr().String())
	devices, err := net.Interfaces()
	if err != nil {
		return net.Interface{}, err
	}
	hasSource := func(address net.Addr) bool { return strings.HasPrefix(address.String(), source+"/") }
	for _, device := range devices {
		addresses, err := device.Addrs()
		if err != nil || slices.ContainsFunc(addresses, hasSource) {
			return device, err
		}
	}
	return net.Interface{}, fmt.Errorf("no network interface has the address %s, which reaches %s", source, peerAddress)
}

func readInterfaceTraffic(name string) (traffic, error) {
	self, err := procfs.Self()
	if err != nil {
		return traffic{}, err
	}
	devices, err := self.NetDev()
	counters := devices[name]
	return traffic{counters.RxBytes, counters.RxPackets + counters.TxPackets}, err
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
