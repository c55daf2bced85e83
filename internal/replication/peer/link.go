package peer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	// MaxMessageSize is the largest payload of Send.
	MaxMessageSize = 32 << 20

	maxQueuedCount = 4096
	maxQueuedBytes = 2 * MaxMessageSize
	// Both ends send an empty message every keepaliveInterval, and close a connection that is silent for
	// silenceTimeout.
	keepaliveInterval = 500 * time.Millisecond
	silenceTimeout    = 3 * time.Second
	// Dial attempts overlap, so the end of a silent cut is noticed within dialInterval.
	dialInterval = 200 * time.Millisecond
)

// link sends one channel's messages to one node. A node with an address gets them on a connection
// that this node dials; any other node gets them on its newest accepted connection.
type link struct {
	linkKey
	transport   *Transport
	queue       chan message
	queuedBytes atomic.Int64
	// accepted signals that the node is up, so a dial should be attempted at once.
	accepted chan struct{}
	// closeAccepted closes the accepted connection that consumes the queue.
	closeAccepted atomic.Pointer[context.CancelFunc]
}

func startLink(transport *Transport, key linkKey) *link {
	l := &link{
		linkKey:   key,
		transport: transport,
		queue:     make(chan message, maxQueuedCount),
		accepted:  make(chan struct{}, 1),
	}
	go l.maintainConnection()
	return l
}

// message is a payload in parts, which several messages may share.
type message [][]byte

func (m message) getSize() (size int) {
	for _, part := range m {
		size += len(part)
	}
	return size
}

func (l *link) enqueueMessage(payload message) {
	if l.queuedBytes.Load() > maxQueuedBytes {
		return
	}
	select {
	case l.queue <- payload:
		l.queuedBytes.Add(int64(payload.getSize()))
	default:
	}
}

func (l *link) discardQueue() {
	for {
		select {
		case payload := <-l.queue:
			l.queuedBytes.Add(-int64(payload.getSize()))
		default:
			return
		}
	}
}

func (l *link) maintainConnection() {
	ctx := l.transport.ctx
	for connection := l.dialUntilConnected(ctx); connection != nil; connection = l.dialUntilConnected(ctx) {
		redial := time.After(dialInterval)
		if closeAccepted := l.closeAccepted.Swap(nil); closeAccepted != nil {
			(*closeAccepted)() // The node has gained an address, and two consumers would reorder the queue.
		}
		err := l.exchangeMessages(ctx, connection, l.queue)
		handler := l.transport.getHandlers(l.channel).disconnect
		if handler != nil && ctx.Err() == nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			handler(l.node)
		}
		<-redial
	}
}

// dialUntilConnected returns nil if ctx ends first.
func (l *link) dialUntilConnected(ctx context.Context) net.Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected := make(chan net.Conn)
	attemptDial := func() {
		connection, err := l.transport.dialNode(ctx, l.linkKey, modeMessages)
		if err != nil {
			l.transport.logFailure(l.transport.getAddress(l.node), err)
			return
		}
		select {
		case connected <- connection:
		case <-ctx.Done():
			_ = connection.Close()
		}
	}
	for {
		hasAddress := l.transport.getAddress(l.node) != ""
		if hasAddress {
			go attemptDial()
		}
		select {
		case connection := <-connected:
			return connection
		case <-ctx.Done():
			return nil
		case <-l.accepted:
		case <-time.After(dialInterval):
			if hasAddress || l.closeAccepted.Load() == nil {
				l.discardQueue()
			}
		}
	}
}

func (l *link) serveAccepted(connection net.Conn) error {
	// The dialer starts with a keepalive on the one attempt that it keeps.
	if _, err := io.ReadFull(deadlineReader{connection}, make([]byte, 1)); err != nil {
		return err
	}
	select {
	case l.accepted <- struct{}{}:
	default:
	}
	if l.transport.getAddress(l.node) != "" {
		return l.exchangeMessages(l.transport.ctx, connection, nil)
	}
	ctx, cancel := context.WithCancel(l.transport.ctx)
	defer cancel()
	if closePrevious := l.closeAccepted.Swap(&cancel); closePrevious != nil {
		(*closePrevious)()
	}
	defer l.closeAccepted.CompareAndSwap(&cancel, nil)
	return l.exchangeMessages(ctx, connection, l.queue)
}

// exchangeMessages reads and writes until the connection fails or ctx ends, and then closes the connection.
func (l *link) exchangeMessages(ctx context.Context, connection net.Conn, queue <-chan message) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	go func() {
		defer cancel()
		l.writeMessages(ctx, connection, queue)
	}()
	return l.readMessages(connection)
}

func (l *link) writeMessages(ctx context.Context, connection net.Conn, queue <-chan message) {
	writer, keepalive := bufio.NewWriterSize(connection, 16<<10), time.NewTicker(keepaliveInterval)
	var payload message
	for {
		_, err := writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(payload.getSize())))
		for _, part := range payload {
			_, err = writer.Write(part) // After an error, every write returns it.
		}
		if err != nil || len(queue) == 0 && writer.Flush() != nil {
			return
		}
		select {
		case payload = <-queue:
			l.queuedBytes.Add(-int64(payload.getSize()))
		case <-keepalive.C:
			payload = nil
		case <-ctx.Done():
			return
		}
	}
}

// deadlineReader applies silenceTimeout to each read, so that a large message may take longer.
type deadlineReader struct{ connection net.Conn }

func (r deadlineReader) Read(buffer []byte) (int, error) {
	_ = r.connection.SetReadDeadline(time.Now().Add(silenceTimeout))
	return r.connection.Read(buffer)
}

func (l *link) readMessages(connection net.Conn) error {
	reader := bufio.NewReader(deadlineReader{connection})
	for {
		size, err := binary.ReadUvarint(reader)
		if err != nil {
			return err
		}
		if size > MaxMessageSize {
			return fmt.Errorf("message of %d bytes from node %d exceeds the limit of %d", size, l.node, MaxMessageSize)
		}
		payload := make([]byte, size)
		if _, err := io.ReadFull(reader, payload); err != nil {
			return err
		}
		if handler := l.transport.getHandlers(l.channel).message; handler != nil && size > 0 {
			handler(l.node, payload)
		}
	}
}
