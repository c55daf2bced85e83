package tlsstream

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"slices"
)

// ticketNameSize is that of the key_name of RFC 5077.
const ticketNameSize = 16

// TicketKey encrypts session tickets. Each Server that holds it resumes the sessions of the others, and could forge one.
type TicketKey [32]byte

// ticketCipher is a TicketKey that is ready for use.
type ticketCipher struct {
	key TicketKey
	// name precedes each ticket. It is public.
	name []byte
	// config holds only key.
	config tls.Config
}

// SetTicketKey makes key the only one for the following handshakes.
func (s *Server) SetTicketKey(key TicketKey) {
	if present := s.tickets.Load(); present == nil || present.key != key {
		hash := sha256.Sum256(append([]byte("zephra ticket name"), key[:]...))
		cipher := &ticketCipher{key: key, name: hash[:ticketNameSize]}
		cipher.config.SetSessionTicketKeys([][32]byte{key})
		s.tickets.Store(cipher)
	}
}

func (c *ticketCipher) wrapSession(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	ticket, err := c.config.EncryptTicket(state, session)
	return append(bytes.Clone(c.name), ticket...), err
}

func (c *ticketCipher) unwrapSession(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
	return c.config.DecryptTicket(bytes.TrimPrefix(ticket, c.name), state)
}

// configureTickets prepares config for the client that sent clientHello.
//
// A ticket's secret descends from an exchange with ML-KEM, so a resumption repeats only X25519, for a quarter less CPU.
// crypto/tls selects the exchange before it opens the ticket, so the name of the key decides, and a handshake that then
// does not resume fails, early enough for the client to drop its ticket.
func (c *ticketCipher) configureTickets(config *tls.Config, clientHello []byte, offered *tls.ClientHelloInfo) {
	config.WrapSession, config.UnwrapSession = c.wrapSession, c.unwrapSession
	if !bytes.Contains(clientHello, c.name) || !slices.Contains(offered.SupportedCurves, tls.X25519) {
		return
	}
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	config.Certificates = nil // Only a full handshake asks for one.
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return nil, errors.New("the session ticket has expired or is invalid")
	}
}
