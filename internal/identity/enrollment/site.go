package enrollment

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/atomicfile"
)

// exchangeTimeout bounds the attempt at one node. It exceeds a node's timeout for a commit.
const exchangeTimeout = 15 * time.Second

// Site holds the settings with which a site controller requests its certificate.
type Site struct {
	ID                               string
	Nodes                            []string
	Proxy                            string
	CAFile, CertificateFile, KeyFile string
}

// EnrollSite generates a key, has the cluster certify it in exchange for secret, and writes the site's key
// and certificate files. After any failure, or after success, it can be repeated with the same secret.
func EnrollSite(ctx context.Context, site Site, secret string) error {
	if filepath.Clean(site.CertificateFile) == filepath.Clean(site.KeyFile) {
		return fmt.Errorf("certificate_file and key_file are both %s; enrollment needs two files", site.KeyFile)
	}
	authority, err := os.ReadFile(site.CAFile)
	if err != nil {
		return fmt.Errorf("ca_file: %w", err)
	}
	keyDirectory, certificateDirectory := filepath.Dir(site.KeyFile), filepath.Dir(site.CertificateFile)
	if err := errors.Join(os.MkdirAll(keyDirectory, 0o700), os.MkdirAll(certificateDirectory, 0o700)); err != nil {
		return err
	}
	pendingFile := site.KeyFile + ".pending"
	keyData, err := prepareKey(site.KeyFile, pendingFile, secret)
	if err != nil {
		return err
	}
	// The token must not go to a node that this controller no longer trusts.
	previousChain, err := auth.ReadOptionalFile(site.CertificateFile)
	if err != nil {
		return err
	}
	pair := auth.KeyPair{Certificate: slices.Concat(keyData, auth.ExtractTrustBlocks(previousChain)), Key: keyData}
	credentials, err := auth.ParseCredentials(authority, pair)
	if err != nil {
		return fmt.Errorf("load %s, %s and %s: %w", site.CAFile, site.CertificateFile, pendingFile, err)
	}
	message := request{SiteID: site.ID, Secret: secret}
	chain, err := newClient(site, credentials).requestCertificate(ctx, protocolEnroll, message)
	if err != nil {
		return err
	}
	if err := credentials.SaveChain(site.CertificateFile, chain); err != nil {
		return err
	}
	if err := atomicfile.Replace(site.KeyFile, keyData); err != nil {
		return err
	}
	return os.Remove(pendingFile)
}

// prepareKey saves the key for secret, with a self-signed certificate, in pendingFile. A first line ties the key to
// its token: a retry presents the same key, and a new token never certifies an old, possibly revoked, one.
func prepareKey(keyFile, pendingFile, secret string) ([]byte, error) {
	header := fmt.Appendf(nil, "Enrollment token SHA-256: %s\n", auth.HashSecret(secret))
	for _, path := range []string{keyFile, pendingFile} {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if bytes.HasPrefix(data, header) {
			return data, atomicfile.Replace(pendingFile, data)
		}
	}
	pair, err := auth.GenerateSelfSignedPair()
	if err != nil {
		return nil, err
	}
	data := slices.Concat(header, pair.Key, pair.Certificate)
	return data, atomicfile.Replace(pendingFile, data)
}

// StartRenewal keeps the site's certificate valid until ctx ends. It does not wait for a node.
func StartRenewal(ctx context.Context, site Site, credentials *auth.Credentials, logger *slog.Logger) auth.Renewal {
	client := newClient(site, credentials)
	renewal := auth.Renewal{
		Credentials: credentials, CertificateFile: site.CertificateFile, Logger: logger,
		RequestCertificate: func(ctx context.Context) ([]byte, error) {
			return client.requestCertificate(ctx, protocolRenew, request{})
		},
	}
	go renewal.Start(ctx)
	return renewal
}

type client struct {
	nodes         []string
	siteID, proxy string
	credentials   *auth.Credentials
}

func newClient(site Site, credentials *auth.Credentials) client {
	return client{nodes: site.Nodes, siteID: site.ID, proxy: site.Proxy, credentials: credentials}
}

// requestCertificate tries each node once, in random order.
func (c client) requestCertificate(ctx context.Context, protocol string, message request) ([]byte, error) {
	var failures []error
	for _, index := range rand.Perm(len(c.nodes)) {
		reply, err := c.exchangeMessages(ctx, c.nodes[index], protocol, message)
		switch {
		case err != nil:
		case reply.Error == "":
			return append([]byte(reply.Certificate), auth.EncodeReplacementBlock(reply.Replacement)...), nil
		case reply.IsFinal:
			return nil, RefusalError(reply.Error)
		default:
			err = errors.New(reply.Error)
		}
		failures = append(failures, fmt.Errorf("node %s: %w", c.nodes[index], err))
	}
	return nil, errors.Join(failures...)
}

// exchangeMessages verifies the node against the cluster's CA before it sends message.
func (c client) exchangeMessages(
	ctx context.Context,
	address, protocol string,
	message request,
) (reply response, err error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	plain, err := auth.DialFromSite(ctx, address, c.proxy, c.siteID)
	if err != nil {
		return reply, err
	}
	context.AfterFunc(ctx, func() { _ = plain.Close() })
	config := c.credentials.NewClientConfig()
	config.NextProtos = []string{protocol}
	connection := tls.Client(plain, config)
	err = json.NewEncoder(connection).Encode(message)
	if err == nil {
		err = readMessage(connection, &reply)
	}
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return reply, err
}
