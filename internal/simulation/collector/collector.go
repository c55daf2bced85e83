// Package collector gathers the history of a run on several machines. Its server answers clock probes
// over UDP. Over mutual TLS, it stores history files and relays milestones. It starts nothing on any machine.
package collector

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/identity/auth"
)

// Config is shared by the server and all of its clients.
type Config struct {
	// Address is the server's HOST:PORT, for both UDP and TCP.
	Address string `json:"address"`
	// RunID separates the probes of this run from all other datagrams.
	RunID uint64 `json:"run_id"`
	// KeyPair, which Authority signed, identifies both ends of an upload.
	Authority []byte       `json:"authority"`
	KeyPair   auth.KeyPair `json:"key_pair"`
}

// NewConfig creates the credentials of a collector at address.
func NewConfig(address string) (Config, error) {
	authority, err := auth.NewAuthority()
	if err != nil {
		return Config{}, err
	}
	pair, err := authority.IssueNode(1, nil)
	return Config{Address: address, RunID: rand.Uint64(), Authority: authority.Certificate, KeyPair: pair}, err
}

// Serve answers probes and stores uploads in historyDirectory until ctx ends.
func (c Config) Serve(ctx context.Context, historyDirectory string) error {
	credentials, err := auth.ParseCredentials(c.Authority, c.KeyPair)
	if err != nil {
		return err
	}
	socket, err := net.ListenPacket("udp", c.Address)
	if err != nil {
		return err
	}
	server := &http.Server{
		Addr:              c.Address,
		Handler:           newHandler(historyDirectory),
		TLSConfig:         credentials.NewMutualServerConfig(),
		ReadHeaderTimeout: time.Minute,
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.answerProbes(socket) })
	group.Go(func() error { return server.ListenAndServeTLS("", "") })
	<-groupContext.Done()
	err = errors.Join(socket.Close(), server.Close(), group.Wait())
	if ctx.Err() == nil {
		return err
	}
	return nil
}
