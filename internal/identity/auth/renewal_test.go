package auth_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
)

const day = 24 * time.Hour

func verifyChain(roots *x509.CertPool, chain []byte, at time.Time) error {
	block, rest := pem.Decode(chain)
	leaf, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{
		Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: at,
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	options.Intermediates.AppendCertsFromPEM(rest)
	_, err = leaf.Verify(options)
	return err
}

func TestCertificatesFromAWrongClockAreValidAtTheTrueTime(t *testing.T) {
	now, node := time.Now(), authtest.NewIssuer(t).IssueNode(1)
	issuer, err := node.OpenIssuer()
	require.NoError(t, err)
	for _, offset := range []time.Duration{-3000 * day, -400 * day, 10 * day, 150 * day, 3000 * day} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now.Add(offset)))
			own, err := issuer.RenewCertificate(node.GetCertificate().Leaf)
			require.NoError(t, err)
			site, err := issuer.CertifySiteKey("clinic", node.GetCertificate().Leaf.PublicKey, now)
			require.NoError(t, err)
			for _, at := range []time.Time{now, now.Add(360 * day)} {
				require.NoError(t, verifyChain(node.GetRoots(), own, at), "node, offset %v", offset)
				require.NoError(t, verifyChain(node.GetRoots(), site, at), "site, offset %v", offset)
			}
		})
	}
}

// signFutureChain returns what a node of an earlier release signs for its own key with a clock that is ahead.
func signFutureChain(t *testing.T, own *tls.Certificate) []byte {
	issuer, err := x509.ParseCertificate(own.Certificate[1])
	require.NoError(t, err)
	leaf := *own.Leaf
	leaf.NotBefore, leaf.NotAfter = time.Now().Add(143*day), time.Now().Add(515*day)
	signed, err := x509.CreateCertificate(rand.Reader, &leaf, issuer, leaf.PublicKey, own.PrivateKey)
	require.NoError(t, err)
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Raw})...)
}

func runRenewal(t *testing.T, credentials *auth.Credentials, chain []byte) {
	auth.Renewal{
		Credentials: credentials, CertificateFile: filepath.Join(t.TempDir(), "own.pem"),
		RequestCertificate: func(context.Context) ([]byte, error) { return chain, nil },
		Logger:             slog.New(slog.DiscardHandler),
	}.Start(t.Context())
}

func TestCertificateThatIsNotYetValidIsRenewed(t *testing.T) {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	pair, err := authority.IssueNode(1, nil)
	require.NoError(t, err)
	node, err := auth.ParseCredentials(authority.Certificate, pair)
	require.NoError(t, err)
	pair.Certificate = signFutureChain(t, node.GetCertificate())
	node, err = auth.ParseCredentials(authority.Certificate, pair)
	require.NoError(t, err)
	issuer, err := node.OpenIssuer()
	require.NoError(t, err)
	chain, err := issuer.RenewCertificate(node.GetCertificate().Leaf)
	require.NoError(t, err)
	runRenewal(t, node, chain)
	require.True(t, node.GetCertificate().Leaf.NotBefore.Before(time.Now()))
}

func TestRenewalRefusesACertificateThatIsNotYetValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials := authtest.NewIssuer(t).IssueNode(1)
		previous := credentials.GetCertificate()
		time.Sleep(130 * day)
		runRenewal(t, credentials, signFutureChain(t, previous))
		require.Same(t, previous, credentials.GetCertificate())
	})
}
