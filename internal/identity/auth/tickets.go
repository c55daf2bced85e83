package auth

import (
	"crypto/tls"
	"sync"
)

// maxTicketCount covers the nodes of a site's session, its spare connection and a move.
const maxTicketCount = 3

// TicketStore holds the TLS session tickets of one site. A ticket is valid only at the node that issued it, and stands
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

// NewClientConfig is that of Credentials for one connection to the node at address, which it resumes if it can.
func (s *TicketStore) NewClientConfig(address string) *tls.Config {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if certificate := s.credentials.GetCertificate(); certificate != s.certificate {
		s.certificate, s.tickets = certificate, tls.NewLRUClientSessionCache(maxTicketCount)
	}
	config := s.credentials.NewClientConfig()
	config.ClientSessionCache = nodeTickets{s.tickets, address}
	return config
}

// nodeTickets uses a node's address as the key, because all nodes have the same server name.
type nodeTickets struct {
	tickets tls.ClientSessionCache
	address string
}

func (n nodeTickets) Get(string) (*tls.ClientSessionState, bool) { return n.tickets.Get(n.address) }

func (n nodeTickets) Put(_ string, state *tls.ClientSessionState) { n.tickets.Put(n.address, state) }
