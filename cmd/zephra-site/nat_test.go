package main

import (
	"io"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/datagram"
)

// mappingTimeout is the shortest UDP timeout that a cellular operator publishes.
const mappingTimeout = 12 * time.Second

// natCounters count what a mockNAT has forwarded.
type natCounters struct {
	connectionCount, streamByteCount, mappingCount, uplinkPacketCount, downlinkPacketCount int
}

// mockNAT forwards the TCP and UDP of one site to the nodes. Only the site's packets prolong a UDP mapping.
type mockNAT struct {
	// downlinkGate holds the TCP data of the nodes while it is locked.
	downlinkGate sync.Mutex

	mutex sync.Mutex // guards the fields below
	natCounters
	blocksUDP bool
	// mappings holds the outer socket for each source address of the site.
	mappings map[string]net.Conn
}

func (n *mockNAT) accessState(access func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	access()
}

func (n *mockNAT) getCounters() (counters natCounters) {
	n.accessState(func() { counters = n.natCounters })
	return counters
}

// dropMappings gives the site's next packet a new source port.
func (n *mockNAT) dropMappings() {
	n.accessState(func() {
		for _, outer := range n.mappings {
			_ = outer.Close()
		}
	})
}

// Write counts the bytes of the TCP streams.
func (n *mockNAT) Write(data []byte) (int, error) {
	n.accessState(func() { n.streamByteCount += len(data) })
	return len(data), nil
}

// addNode returns the address at which the site reaches nodeAddress.
func (n *mockNAT) addNode(f *fixture, nodeAddress string) string {
	address := loopbacktest.ReserveAddress(f.t)
	f.startListenerAt(address, func(inner net.Conn) error { return n.forwardStream(inner, nodeAddress) })
	inner, err := net.ListenPacket("udp", address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = inner.Close() })
	go func() {
		buffer := make([]byte, datagram.MaxPacketSize)
		for {
			size, source, err := inner.ReadFrom(buffer)
			if err != nil {
				return
			}
			n.accessState(func() { n.forwardUplink(inner, source, nodeAddress, buffer[:size]) })
		}
	}()
	return address
}

func (n *mockNAT) forwardStream(inner net.Conn, nodeAddress string) error {
	outer, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return err
	}
	n.accessState(func() { n.connectionCount++ })
	go func() {
		defer outer.Close()
		_, _ = io.Copy(io.MultiWriter(n, outer), inner)
	}()
	_, err = io.Copy(io.MultiWriter(n, gatedWriter{inner, &n.downlinkGate}), outer)
	return err
}

type gatedWriter struct {
	destination io.Writer
	gate        *sync.Mutex
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.Lock()
	defer w.gate.Unlock()
	return w.destination.Write(data)
}

// forwardUplink needs the mutex.
func (n *mockNAT) forwardUplink(inner net.PacketConn, source net.Addr, nodeAddress string, packet []byte) {
	if n.blocksUDP {
		return
	}
	if n.mappings[source.String()] == nil {
		outer, err := net.Dial("udp", nodeAddress)
		if err != nil {
			return
		}
		n.mappings[source.String()] = outer
		n.mappingCount++
		go n.forwardDownlink(outer, inner, source)
	}
	outer := n.mappings[source.String()]
	_ = outer.SetReadDeadline(time.Now().Add(mappingTimeout))
	_, _ = outer.Write(packet)
	n.uplinkPacketCount++
}

func (n *mockNAT) forwardDownlink(outer net.Conn, inner net.PacketConn, source net.Addr) {
	defer outer.Close()
	defer n.accessState(func() { delete(n.mappings, source.String()) })
	buffer := make([]byte, datagram.MaxPacketSize)
	for {
		size, err := outer.Read(buffer)
		if err != nil {
			return
		}
		n.accessState(func() {
			if !n.blocksUDP {
				_, _ = inner.WriteTo(buffer[:size], source)
				n.downlinkPacketCount++
			}
		})
	}
}
