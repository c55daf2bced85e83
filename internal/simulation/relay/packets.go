package relay

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// The offsets of the two addresses in an IPv4 header.
const (
	sourceOffset      = 12
	destinationOffset = 16
)

// writerCount is the number of goroutines that write to the device.
const writerCount = 4

// linkDirection is one direction of a site's link. All of the site's connections share it.
type linkDirection struct {
	client   string
	isUplink bool
}

type linkState struct {
	wasPreviousLost bool
	// deliverAt is the delivery time of the newest packet.
	deliverAt time.Time
}

// packetRelay reflects packets: a site sends to its own link address, the kernel routes that to the TUN device,
// and the relay writes the packet back with its two addresses exchanged. The packet then arrives at CenterAddress
// from the link address, and the answer takes the same path. Exchanging addresses changes no checksum.
type packetRelay struct {
	*server
	device int
	links  map[linkDirection]linkState
	// queues holds the delayed packets. Those of one link share a queue.
	queues [writerCount]*delayQueue
}

// ServePackets is Serve for TCP and UDP packets instead of streams, so the endpoints' own timers run. It needs a
// private network namespace. Rule.Clients holds results of GetLinkAddress, and a cut drops packets.
func ServePackets(allowedTargets []string, commands io.Reader, replies io.Writer) error {
	device, err := openDevice()
	if err != nil {
		return err
	}
	address := CenterAddress.String()
	return runServer(address, allowedTargets, commands, replies, func(ctx context.Context, s *server) error {
		go func() { s.stop(watchDeviceQueue(ctx)) }()
		r := &packetRelay{server: s, device: device, links: map[linkDirection]linkState{}}
		for index := range r.queues {
			r.queues[index] = newDelayQueue(time.Now())
			go func() { s.stop(r.writePackets(r.queues[index])) }()
		}
		return r.readPackets()
	})
}

// watchDeviceQueue fails once the kernel has dropped a packet, which adds loss that no rule describes.
func watchDeviceQueue(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		counters, err := readDeviceCounters()
		if err != nil {
			return err
		}
		if count := counters.TxDropped; count > 0 {
			return fmt.Errorf("the relay is overloaded: device %s dropped %d packets", deviceName, count)
		}
	}
	return nil
}

func (r *packetRelay) readPackets() error {
	buffer := make([]byte, maxBufferBytes)
	for {
		length, err := unix.Read(r.device, buffer)
		if errors.Is(err, unix.EAGAIN) {
			time.Sleep(delayResolution) // A blocking read would make each sender pay for waking this thread.
			continue
		}
		if err != nil {
			return fmt.Errorf("read from device %s: %w", deviceName, err)
		}
		r.relayPacket(bytes.Clone(buffer[:length]))
	}
}

// relayPacket drops packet, or delivers it after its delay and after the link's earlier packets.
func (r *packetRelay) relayPacket(packet []byte) {
	route, isUplink, isValid := classifyPacket(packet, r.allowedTargets)
	if !isValid {
		return
	}
	current := r.rules.getConditions(route)
	if isUplink && current.cutUplink || !isUplink && current.cutDownlink {
		return
	}
	direction := linkDirection{route.client, isUplink}
	link := r.links[direction]
	link.wasPreviousLost = rand.Float64() < current.loss.GetProbability(link.wasPreviousLost)
	if !link.wasPreviousLost {
		if deliverAt := time.Now().Add(current.delay); deliverAt.After(link.deliverAt) {
			link.deliverAt = deliverAt
		}
		queue := r.queues[packet[destinationOffset+3]%writerCount]
		exchangeAddresses(packet)
		queue.addPacket(link.deliverAt, delayedPacket{transit{route, isUplink, time.Until(link.deliverAt)}, packet})
	}
	r.links[direction] = link
}

func (r *packetRelay) writePackets(queue *delayQueue) error {
	for ; ; time.Sleep(delayResolution) {
		for _, packet := range queue.takeDuePackets(time.Now()) {
			if r.rules.isCutInTransit(packet.transit) {
				continue
			}
			_, err := unix.Write(r.device, packet.bytes)
			if err != nil {
				return fmt.Errorf("write to device %s: %w", deviceName, err)
			}
		}
	}
}

// classifyPacket accepts an unfragmented TCP or UDP packet from or to a port of targets.
// Without targets it accepts every port, and takes the lower of the two for the server's.
func classifyPacket(packet []byte, targets []string) (result route, isUplink, isValid bool) {
	const portsLength = 4
	header, err := ipv4.ParseHeader(packet)
	if err != nil || header.Version != ipv4.Version || len(packet) < header.Len+portsLength {
		return route{}, false, false
	}
	isFragment := header.FragOff != 0 || header.Flags&ipv4.MoreFragments != 0
	if isFragment || header.Protocol != unix.IPPROTO_TCP && header.Protocol != unix.IPPROTO_UDP {
		return route{}, false, false
	}
	ports := packet[header.Len:]
	sourcePort, destinationPort := binary.BigEndian.Uint16(ports), binary.BigEndian.Uint16(ports[2:])
	if len(targets) == 0 {
		return route{client: header.Dst.String()}, destinationPort < sourcePort, true
	}
	formatTarget := func(port uint16) string { return netip.AddrPortFrom(CenterAddress, port).String() }
	result = route{client: header.Dst.String(), target: formatTarget(destinationPort)}
	if slices.Contains(targets, result.target) {
		return result, true, true
	}
	result.target = formatTarget(sourcePort)
	return result, false, slices.Contains(targets, result.target)
}

func exchangeAddresses(packet []byte) {
	source, destination := (*[4]byte)(packet[sourceOffset:]), (*[4]byte)(packet[destinationOffset:])
	*source, *destination = *destination, *source
}
