// Package tlsstream continues a server's TLS 1.3 connection after the handshake with only its two traffic secrets.
// A tls.Conn keeps its handshake buffers, cipher tables and the peer's parsed certificates, which are half of a
// gateway's memory. crypto/tls still does all negotiation and authentication. See journal/site-connections.md.
package tlsstream

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"
	"strings"
)

// Handshake is a server's tls.Conn that Detach can replace with a Stream.
type Handshake struct {
	*tls.Conn
	socket  recordSocket
	secrets secretLog
}

// NewHandshake is tls.Server for TLS 1.3 without session tickets, so the server sends no record after its handshake.
func NewHandshake(socket net.Conn, config *tls.Config) *Handshake {
	h := &Handshake{socket: recordSocket{Conn: socket}}
	h.Conn = tls.Server(
		&h.socket,
		&tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			selected := config
			if config.GetConfigForClient != nil {
				specific, err := config.GetConfigForClient(hello)
				if err != nil {
					return nil, err
				}
				selected = cmp.Or(specific, config)
			}
			selected = selected.Clone()
			selected.MinVersion, selected.SessionTicketsDisabled = tls.VersionTLS13, true
			selected.KeyLogWriter = &h.secrets
			return selected, nil
		}},
	)
	return h
}

// Detach returns the Stream of a complete handshake. Conn must not be read or written before, and is nil afterwards,
// because two writers would repeat nonces.
func (h *Handshake) Detach() (*Stream, error) {
	state := h.ConnectionState()
	suite := cipherSuites[state.CipherSuite]
	if !state.HandshakeComplete || suite == nil || h.secrets.client == nil || h.secrets.server == nil {
		return nil, errors.New("the TLS handshake is incomplete, or has an unknown cipher suite")
	}
	h.Conn = nil
	return &Stream{
		socket: h.socket.Conn,
		input:  recordCipher{suite: suite, secret: h.secrets.client},
		output: recordCipher{suite: suite, secret: h.secrets.server},
	}, nil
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
}

func (s *recordSocket) Read(buffer []byte) (int, error) {
	if s.bodySize > 0 {
		count, err := s.Conn.Read(buffer[:min(len(buffer), s.bodySize)])
		s.bodySize -= count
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
