package auth

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// TicketStore holds the newest TLS session ticket of one site. A ticket is valid at every node, and stands
// for the certificate that the site had then. It is safe for concurrent use.
type TicketStore struct {
	credentials *Credentials

	// mutex protects tickets, which were issued for certificate.
	mutex       sync.Mutex
	certificate *tls.Certificate
	tickets     tls.ClientSessionCache
}

// NewTicketStore returns an empty store.
func (c *Credentials) NewTicketStore() *TicketStore { return &TicketStore{credentials: c} }

// NewClientConfig is that of Credentials for one connection, which it resumes if it can.
func (s *TicketStore) NewClientConfig() *tls.Config {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if certificate := s.credentials.GetCertificate(); certificate != s.certificate {
		s.certificate, s.tickets = certificate, tls.NewLRUClientSessionCache(1)
	}
	config := s.credentials.NewClientConfig()
	config.ClientSessionCache = keptTickets{s.tickets} // All nodes have the same server name, which is its key.
	return config
}

// keptTickets ignores the deletion with which crypto/tls answers any failed handshake.
type keptTickets struct{ tls.ClientSessionCache }

func (k keptTickets) Put(key string, state *tls.ClientSessionState) {
	if state != nil {
		k.ClientSessionCache.Put(key, state)
	}
}

// HandleFailure takes the error of a handshake, and drops the ticket unless only the connection has failed. A node that
// is overloaded closes connections, and would otherwise get full handshakes.
func (s *TicketStore) HandleFailure(failure error) {
	for _, closure := range []error{io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(failure, closure) {
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.certificate = nil
}
