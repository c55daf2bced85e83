// Package tlsstream continues a server's TLS 1.3 connection after the handshake with only its two traffic secrets.
// A tls.Conn keeps its handshake buffers, cipher tables and the peer's parsed certificates, which are half of a
// gateway's memory. crypto/tls still does all negotiation and authentication. See journal/site-connections.md.
package tlsstream

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"
	"strings"
	"sync/atomic"
)

// Server starts handshakes of TLS 1.3. It is safe for concurrent use.
//
// A client that asks for no application protocol gets a session ticket, with which it can resume for 7 days at each
// Server that has the same TicketKey. crypto/tls then checks the validity periods of the client's chain again, and returns
// the same chain.
type Server struct {
	config  tls.Config
	tickets atomic.Pointer[ticketCipher]
}

// NewServer returns a Server that takes all but the version and the use of tickets from config. Its TicketKey is random.
func NewServer(config *tls.Config) *Server {
	s := &Server{}
	var key TicketKey
	_, _ = rand.Read(key[:]) // It never fails.
	s.SetTicketKey(key)
	s.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		selected := config
		if config.GetConfigForClient != nil {
			specific, err := config.GetConfigForClient(hello)
			if err != nil {
				return nil, err
			}
			selected = cmp.Or(specific, config)
		}
		selected = selected.Clone()
		selected.MinVersion, selected.SessionTicketsDisabled = tls.VersionTLS13, len(hello.SupportedProtos) > 0
		socket := hello.Conn.(*recordSocket)
		selected.KeyLogWriter = &socket.secrets
		if !selected.SessionTicketsDisabled {
			s.tickets.Load().configureTickets(selected, socket.clientHello, hello)
		}
		socket.clientHello, socket.hasClientHello = nil, true
		return selected, nil
	}
	return s
}

// Handshake is a server's tls.Conn that Detach can replace with a Stream.
type Handshake struct {
	*tls.Conn
	socket recordSocket
}

// NewHandshake is tls.Server.
func (s *Server) NewHandshake(socket net.Conn) *Handshake {
	h := &Handshake{socket: recordSocket{Conn: socket}}
	h.Conn = tls.Server(&h.socket, &s.config)
	return h
}

// Detach returns the Stream of a complete handshake. Conn must not be read or written before, and is nil afterwards,
// because two writers would repeat nonces.
func (h *Handshake) Detach() (*Stream, error) {
	state, secrets := h.ConnectionState(), &h.socket.secrets
	suite := cipherSuites[state.CipherSuite]
	if !state.HandshakeComplete || suite == nil || secrets.client == nil || secrets.server == nil {
		return nil, errors.New("the TLS handshake is incomplete, or has an unknown cipher suite")
	}
	stream := &Stream{
		socket: h.socket.Conn,
		input:  recordCipher{suite: suite, secret: secrets.client},
		output: recordCipher{suite: suite, secret: secrets.server},
	}
	// The records of a ticket have used the first nonces. They are those that the traffic secret can open.
	for written := h.socket.written; len(written) > 0; {
		if _, _, err := stream.output.openRecord(takeBytes(&written, headerSize+getBodySize(written))); err != nil {
			stream.output.sequence--
		}
	}
	h.Conn, h.socket.written = nil, nil
	return stream, nil
}

// secretLog receives the lines of an NSS key log, which is how crypto/tls exposes traffic secrets.
type secretLog struct{ client, server []byte }

func (l *secretLog) Write(line []byte) (_ int, err error) {
	switch fields := strings.Fields(string(line)); fields[0] {
	case "CLIENT_TRAFFIC_SECRET_0":
		l.client, err = hex.DecodeString(fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		l.server, err = hex.DecodeString(fields[2])
	}
	return len(line), err
}

// recordSocket ends each Read at the end of a record, so that a tls.Conn buffers nothing that follows its handshake.
type recordSocket struct {
	net.Conn
	// header holds what has been read of the next header. bodySize is the unread part of the present record.
	header   []byte
	bodySize int
	secrets  secretLog
	// clientHello collects the bodies of the records until hasClientHello is set.
	clientHello    []byte
	hasClientHello bool
	// written holds all records that the tls.Conn has sent.
	written []byte
}

func (s *recordSocket) Write(records []byte) (int, error) {
	s.written = append(s.written, records...)
	return s.Conn.Write(records)
}

func (s *recordSocket) Read(buffer []byte) (int, error) {
	if s.bodySize > 0 {
		count, err := s.Conn.Read(buffer[:min(len(buffer), s.bodySize)])
		if s.bodySize -= count; !s.hasClientHello {
			s.clientHello = append(s.clientHello, buffer[:count]...)
		}
		return count, err
	}
	count, err := s.Conn.Read(buffer[:min(len(buffer), headerSize-len(s.header))])
	s.header = append(s.header, buffer[:count]...)
	if len(s.header) == headerSize {
		s.header, s.bodySize = s.header[:0], getBodySize(s.header)
	}
	return count, err
}

func getBodySize(header []byte) int { return int(binary.BigEndian.Uint16(header[3:])) }
