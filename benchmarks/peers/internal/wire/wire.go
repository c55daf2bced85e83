// Package wire implements length-prefixed frames over mutual TLS.
package wire

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"
)

const (
	ValueSize      = 64
	ReportSize     = 48
	ReportInterval = 2 * time.Second
	// OperatorIndex identifies the operator's connection in the registration frame.
	OperatorIndex = 1<<31 - 1
	MaxFrameSize  = 4 << 20
)

// Stream is a bidirectional message stream with one sender and one receiver at a time.
type Stream interface {
	SendFrame(payload []byte) error
	// ReceiveFrame returns a payload that is valid until the next call.
	ReceiveFrame() ([]byte, error)
	Close() error
}

// Conn implements Stream with a 4-byte big-endian length prefix.
type Conn struct {
	net.Conn
	header                  [4]byte
	readBuffer, writeBuffer []byte
}

func (c *Conn) SendFrame(payload []byte) error {
	c.writeBuffer = append(binary.BigEndian.AppendUint32(c.writeBuffer[:0], uint32(len(payload))), payload...)
	_, err := c.Write(c.writeBuffer)
	return err
}

func (c *Conn) ReceiveFrame() ([]byte, error) {
	if _, err := io.ReadFull(c.Conn, c.header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(c.header[:]))
	if size > MaxFrameSize {
		return nil, fmt.Errorf("frame size %d exceeds MaxFrameSize %d", size, MaxFrameSize)
	}
	if size > len(c.readBuffer) {
		c.readBuffer = make([]byte, size)
	}
	_, err := io.ReadFull(c.Conn, c.readBuffer[:size])
	return c.readBuffer[:size], err
}

// DialTLS opens a framed TLS connection to address.
func DialTLS(address string, config *tls.Config) (Stream, error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 30 * time.Second}, "tcp", address, config)
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: conn}, nil
}

// RegisterSite sends siteIndex and waits for the server's acknowledgement.
func RegisterSite(stream Stream, siteIndex int) error {
	if err := stream.SendFrame(binary.BigEndian.AppendUint32(nil, uint32(siteIndex))); err != nil {
		return err
	}
	_, err := stream.ReceiveFrame()
	return err
}

// LoadTLSConfig reads ca.pem and the key pair of role ("server" or "client") from directory.
func LoadTLSConfig(directory, role string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(
		filepath.Join(directory, role+".pem"),
		filepath.Join(directory, role+".key"),
	)
	if err != nil {
		return nil, err
	}
	authorityPEM, err := os.ReadFile(filepath.Join(directory, "ca.pem"))
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authorityPEM)
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: pool, ClientCAs: pool, ServerName: "localhost",
		ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
	}, nil
}
