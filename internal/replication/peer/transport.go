// Package peer connects the nodes of a cluster with mutual TLS. It carries reliable streams and lossy
// messages, which are ordered except across a reconnect.
package peer

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

// Channel separates kinds of traffic. Each has its own TCP connections, so none delays another.
type Channel uint8

// Config holds the parameters of a Transport.
type Config struct {
	ID          units.NodeID
	Credentials *auth.Credentials
	// Listener accepts other nodes. It is nil on a node that only dials.
	Listener net.Listener
	// Proxy is an optional SOCKS5 proxy address.
	Proxy  string
	Logger *slog.Logger
}

type handlers struct {
	message    func(from units.NodeID, payload []byte)
	stream     func(from units.NodeID, connection net.Conn)
	disconnect func(units.NodeID)
}

type linkKey struct {
	node    units.NodeID
	channel Channel
}

// Transport is one node's end of the mesh.
type Transport struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	failureLog rate.Sometimes
	// gateways holds the units.NodeID of each node that has connected with a gateway's certificate.
	gateways sync.Map

	// mutex protects the fields below.
	mutex     sync.RWMutex
	addresses map[units.NodeID]string
	handlers  [256]handlers
	links     map[linkKey]*link
}

// Start returns a running Transport.
func Start(config Config) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	t := &Transport{
		config:     config,
		ctx:        ctx,
		cancel:     cancel,
		failureLog: rate.Sometimes{Interval: 5 * time.Second},
		links:      map[linkKey]*link{},
	}
	if config.Listener != nil {
		go t.acceptConnections()
	}
	return t
}

// Close closes the listener and all connections.
func (t *Transport) Close() error {
	t.cancel()
	if t.config.Listener == nil {
		return nil
	}
	return t.config.Listener.Close()
}

// SetPeers replaces the addresses of the nodes that this node dials.
// Any other node is answered on the connection that it dialled.
func (t *Transport) SetPeers(addresses map[units.NodeID]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addresses = maps.Clone(addresses)
}

// IsGateway reports whether node has connected with a gateway's certificate.
func (t *Transport) IsGateway(node units.NodeID) bool {
	_, isGateway := t.gateways.Load(node)
	return isGateway
}

// ListGateways returns each node for which IsGateway is true.
func (t *Transport) ListGateways() (nodes []units.NodeID) {
	for node := range t.gateways.Range {
		nodes = append(nodes, node.(units.NodeID))
	}
	return nodes
}

func (t *Transport) getAddress(node units.NodeID) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.addresses[node]
}

// Handle sets the receiver of a channel's messages. It owns payload, and is called concurrently.
func (t *Transport) Handle(channel Channel, handler func(from units.NodeID, payload []byte)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[channel].message = handler
}

// HandleStream sets the receiver of a channel's streams. The stream is closed when the handler returns.
func (t *Transport) HandleStream(channel Channel, handler func(from units.NodeID, connection net.Conn)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[channel].stream = handler
}

// HandleDisconnect sets the function that is called when a node resets the channel's connection, as a killed process
// does.
func (t *Transport) HandleDisconnect(channel Channel, handler func(units.NodeID)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[channel].disconnect = handler
}

func (t *Transport) getHandlers(channel Channel) handlers {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.handlers[channel]
}

// Send queues the concatenation of parts, which must not be empty or modified afterwards. It never blocks.
// The message is dropped if the queue is full or the node cannot be reached.
func (t *Transport) Send(to units.NodeID, channel Channel, parts ...[]byte) {
	payload := message(parts)
	if payload.getSize() > MaxMessageSize {
		// The receiver would close the connection, which this node would report as a disconnect.
		t.config.Logger.Error(
			"peer message exceeds the size limit",
			"to",
			to,
			"channel",
			channel,
			"size",
			payload.getSize(),
			"limit",
			MaxMessageSize,
		)
		return
	}
	t.getLink(linkKey{node: to, channel: channel}).enqueueMessage(payload)
}

func (t *Transport) getLink(key linkKey) *link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.links[key] == nil {
		t.links[key] = startLink(t, key)
	}
	return t.links[key]
}
