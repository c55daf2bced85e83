// Package relay cuts and delays traffic on command, so that network faults happen outside the code under test.
// Serve is a SOCKS5 proxy that needs no privileges. Its cuts hold data and closes alike, and deliver them when
// they end, as TCP retransmission does. ServePackets relays IP packets, and can also lose them.
package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
)

const (
	handshakeTimeout = 30 * time.Second
	// synRetransmitInterval is the period at which a connection attempt tests whether a cut has ended.
	synRetransmitInterval = time.Second
	// queueCapacity bounds the segments held in one direction. A full queue blocks the sender.
	queueCapacity = 512
	// Read buffers start small because most connections carry a few hundred bytes a second.
	minBufferBytes = 1 << 10
	maxBufferBytes = 64 << 10
)

// command adds Rule under ID, or removes the rule with that ID if Rule is nil.
type command struct {
	ID   uint64 `json:"id"`
	Rule *Rule  `json:"rule,omitempty"`
}

type server struct {
	allowedTargets []string
	rules          *ruleTable
	// stop makes Serve return its argument.
	stop context.CancelCauseFunc
}

// Serve relays connections from an ephemeral loopback port to allowedTargets until commands ends.
// It writes JSON values to replies: the listen address, then the ID of each command once it is in effect.
func Serve(allowedTargets []string, commands io.Reader, replies io.Writer) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	address := listener.Addr().String()
	return runServer(address, allowedTargets, commands, replies, func(_ context.Context, s *server) error {
		return s.acceptConnections(listener)
	})
}

// runServer announces address, and then runs relayTraffic until it fails or commands ends.
func runServer(
	address string, allowedTargets []string, commands io.Reader, replies io.Writer,
	relayTraffic func(context.Context, *server) error,
) error {
	encoder := json.NewEncoder(replies)
	if err := encoder.Encode(address); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(context.Background())
	relay := &server{allowedTargets: allowedTargets, rules: newRuleTable(), stop: stop}
	go func() { stop(relayTraffic(ctx, relay)) }()
	go func() { stop(relay.applyCommands(json.NewDecoder(commands), encoder)) }()
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (s *server) applyCommands(decoder *json.Decoder, encoder *json.Encoder) error {
	for {
		var next command
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode relay command: %w", err)
		}
		if next.Rule == nil {
			s.rules.removeRule(next.ID)
		} else {
			s.rules.addRule(next.ID, next.Rule)
		}
		if err := encoder.Encode(next.ID); err != nil {
			return err
		}
	}
}

func (s *server) acceptConnections(listener net.Listener) error {
	for {
		client, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			err := s.connectClient(client)
			if err != nil {
				_ = client.Close()
			}
			if isResourceExhaustion(err) {
				s.stop(err)
			}
		}()
	}
}

// connectClient completes the handshake and starts forwarding.
func (s *server) connectClient(client net.Conn) error {
	_ = client.SetReadDeadline(time.Now().Add(handshakeTimeout))
	route, err := readRoute(client)
	if err != nil {
		return err
	}
	if !slices.Contains(s.allowedTargets, route.target) {
		return fmt.Errorf("target %s is not allowed", route.target)
	}
	target, err := dialWhileClientWaits(client, func(ctx context.Context) (net.Conn, error) {
		return s.dialAfterRoundTrip(ctx, route)
	})
	if err != nil {
		return errors.Join(err, writeReply(client, replyRefused))
	}
	if err := writeReply(client, replySuccess); err != nil {
		return errors.Join(err, target.Close())
	}
	go s.forwardStream(client, target, route, true)
	go s.forwardStream(target, client, route, false)
	return nil
}

// segment is data in transit. A segment without data is the end of the stream.
type segment struct {
	data   []byte
	sentAt time.Time
	delay  time.Duration
}

// forwardStream carries one direction of a connection, including its close.
func (s *server) forwardStream(source, destination net.Conn, route route, isUplink bool) {
	defer destination.Close()
	queue := make(chan *segment, queueCapacity)
	go s.readSegments(source, route, queue)
	for next := range queue {
		time.Sleep(time.Until(next.sentAt.Add(next.delay)))
		data := transit{route, isUplink, next.delay}
		for ruleRemoved := s.rules.findCut(data); ruleRemoved != nil; ruleRemoved = s.rules.findCut(data) {
			<-ruleRemoved
		}
		// The source may learn of a closed destination only through the opposite direction, which can be cut.
		_, _ = destination.Write(next.data)
	}
}

func (s *server) readSegments(source net.Conn, route route, queue chan<- *segment) {
	defer close(queue)
	defer source.Close()
	buffer := make([]byte, minBufferBytes)
	for {
		length, err := source.Read(buffer)
		queue <- &segment{bytes.Clone(buffer[:length]), time.Now(), s.rules.getConditions(route).delay}
		if err != nil {
			return
		}
		if length == len(buffer) && length < maxBufferBytes {
			buffer = make([]byte, 2*length)
		}
	}
}
