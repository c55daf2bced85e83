package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
)

// The mock center renews no certificate.
func TestSiteReportsAnOverdueRenewal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	site := f.config.Sites[0]
	root, err := tls.X509KeyPair(f.authority.Certificate, f.authority.Key)
	require.NoError(t, err)
	own, err := tls.LoadX509KeyPair(
		filepath.Join(f.directory, site.CertificateFile),
		filepath.Join(f.directory, site.KeyFile),
	)
	require.NoError(t, err)
	own.Leaf.NotAfter = time.Now().AddDate(0, 7, 0)
	encoded, err := x509.CreateCertificate(rand.Reader, own.Leaf, root.Leaf, own.Leaf.PublicKey, root.PrivateKey)
	require.NoError(t, err)
	f.writeFile(site.ID+".pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))

	f.startProcess()
	f.waitForStatuses("is leased with only that fault", func(status wire.Status) bool {
		return status.Mode == wire.ModeLeased && status.Faults == wire.FaultRenewalOverdue
	})
}
