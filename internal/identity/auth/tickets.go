package auth

import (
	"crypto/tls"
	"sync"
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
	config.ClientSessionCache = s.tickets // All nodes have the same server name, which is its key.
	return config
}
