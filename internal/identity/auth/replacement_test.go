package auth

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func requireValue[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

// party is a node or site with its certificate file.
type party struct {
	*Credentials
	file string
}

func newParty(t *testing.T, root *Authority, pair KeyPair) party {
	p := party{requireValue(ParseCredentials(root.Certificate, pair))(t), filepath.Join(t.TempDir(), "own.pem")}
	require.NoError(t, os.WriteFile(p.file, pair.Certificate, 0o600))
	return p
}

func newNode(t *testing.T, root *Authority, id units.NodeID) party {
	return newParty(t, root, requireValue(root.IssueNode(id, nil))(t))
}

func newSite(t *testing.T, root *Authority) party {
	return newParty(t, root, requireValue(root.IssueSite("clinic"))(t))
}

// reload returns p after a restart.
func (p party) reload(t *testing.T) party {
	pair := KeyPair{Certificate: requireValue(os.ReadFile(p.file))(t), Key: p.key}
	return party{requireValue(ParseCredentials(p.anchors, pair))(t), p.file}
}

func (p party) adopt(t *testing.T, successor *Authority, id units.NodeID) {
	granted := requireValue(successor.CertifyNode(id, 0, p.GetCertificate().Certificate[1]))(t)
	require.NoError(t, p.AdoptReplacement(p.file, successor.replacement, granted))
}

// renewAt saves a certificate that node has issued, together with replacement.
func (p party) renewAt(t *testing.T, node party, replacement *Replacement) error {
	chain := requireValue(requireValue(node.OpenIssuer())(t).RenewCertificate(p.GetCertificate().Leaf))(t)
	return p.SaveChain(p.file, append(chain, EncodeReplacementBlock(replacement.Encode())...))
}

// canConnect reports whether both ends accept a handshake.
func canConnect(t *testing.T, client, server party) bool {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	result := make(chan error)
	go func() {
		socket, err := listener.Accept()
		if err == nil {
			defer socket.Close()
			err = tls.Server(socket, server.NewMutualServerConfig()).Handshake()
		}
		result <- err
	}()
	connection, err := tls.Dial("tcp", listener.Addr().String(), client.NewClientConfig())
	if err == nil {
		defer connection.Close()
	}
	return <-result == nil && err == nil
}

func startReplacement(t *testing.T) (root *Authority, preparing, switching, finished *Authority) {
	root = requireValue(NewAuthority())(t)
	preparing = requireValue(root.CreateSuccessor())(t)
	switching = requireValue(preparing.AdvancePhase(PhaseSwitching))(t)
	return root, preparing, switching, requireValue(switching.AdvancePhase(PhaseFinished))(t)
}

func TestNeighboringPhasesConnect(t *testing.T) {
	root := requireValue(NewAuthority())(t)
	first, second, site := newNode(t, root, 1), newNode(t, root, 2), newSite(t, root)
	for generation := range uint32(3) {
		removed, offlineSite := newNode(t, root, 3), newSite(t, root)
		successor := requireValue(root.CreateSuccessor())(t)
		for phase := PhasePreparing; phase <= PhaseFinished; phase++ {
			successor = requireValue(successor.AdvancePhase(phase))(t)
			first.adopt(t, successor, 1)
			first = first.reload(t)
			added := newNode(t, successor, 4)
			for _, pair := range [][2]party{{first, second}, {added, second}, {added, first}} {
				require.True(t, canConnect(t, pair[0], pair[1]) && canConnect(t, pair[1], pair[0]), phase)
			}
			require.True(t, canConnect(t, site, first) && canConnect(t, site, added), phase)
			require.Equal(t, phase != PhaseFinished, canConnect(t, offlineSite, first), phase)
			require.Equal(t, phase != PhaseFinished, canConnect(t, removed, first), phase)
			if phase == PhaseSwitching {
				require.True(t, canConnect(t, site, removed))
				require.NoError(t, site.renewAt(t, first, successor.replacement))
				require.False(t, canConnect(t, site, removed), "the site still trusts the previous root")
				require.NoError(t, site.renewAt(t, second, nil), "a node in the previous phase")
				site = site.reload(t)
				require.False(t, canConnect(t, site, removed), "the site trusts the previous root again")
				require.True(t, canConnect(t, site, second))
			}
			second.adopt(t, successor, 2)
		}
		require.Equal(t, generation+1, site.GetReplacement().GetGeneration())
		require.Equal(t, requireValue(root.DeriveSecretKey())(t), requireValue(successor.DeriveSecretKey())(t))
		require.Nil(t, findBlock(successor.Key, blockPreviousKey))
		root = successor
	}
}

func TestSiteRefusesAReplacementThatItsRootHasNotEndorsed(t *testing.T) {
	root := requireValue(NewAuthority())(t)
	site, removed := newSite(t, root), newNode(t, root, 3)
	issuer := requireValue(removed.OpenIssuer())(t)
	// ownRoot is a root for the removed node's key, which the cluster's root has certified as an issuer.
	template := &x509.Certificate{
		Subject: root.certificate.Subject, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	encoded := requireValue((&Authority{certificate: template, key: issuer.key}).
		signCertificate(template, issuer.certificate.PublicKey))(t)
	ownRoot := requireValue(parseRoot(KeyPair{Certificate: encoded, Key: removed.key}))(t)
	ownRoot.secretKey = make([]byte, len(SecretKey{}))
	other, _, otherSwitching, _ := startReplacement(t)
	for name, endorsement := range map[string][]byte{
		"the node's own certificate": issuer.certificate.Raw,
		"signed by the node":         requireValue(issuer.certifyAuthority(ownRoot.certificate))(t),
		"for another key":            requireValue(root.certifyAuthority(other.certificate))(t),
	} {
		_, err := ownRoot.signPhase(signedReplacement{
			Roots: [][]byte{root.certificate.Raw, ownRoot.certificate.Raw}, Endorsements: [][]byte{endorsement},
		}, PhaseFinished)
		require.ErrorContains(t, err, "is invalid: root 1", name)
	}
	err := site.renewAt(t, newNode(t, otherSwitching, 1), otherSwitching.replacement)
	require.ErrorContains(t, err, "names no authority in ca_file")
	require.Nil(t, site.reload(t).GetReplacement())
}

func TestPhaseAndHistoryAreSigned(t *testing.T) {
	root, preparing, _, _ := startReplacement(t)
	advanced := Replacement{signed: preparing.replacement.signed}
	advanced.signed.Phase = PhaseFinished
	other := requireValue(NewAuthority())(t)
	extended := Replacement{signed: preparing.replacement.signed}
	extended.signed.Roots = slices.Insert(slices.Clone(extended.signed.Roots), 0, other.certificate.Raw)
	extended.signed.Endorsements = [][]byte{
		requireValue(other.certifyAuthority(root.certificate))(t), extended.signed.Endorsements[0],
	}
	for _, changed := range []Replacement{advanced, extended} {
		_, err := ParseReplacement(changed.Encode())
		require.ErrorContains(t, err, "verification failure")
	}
}

func TestSiteKeepsItsRootUnlessItCanConnectUnderTheNewOne(t *testing.T) {
	root, preparing, switching, _ := startReplacement(t)
	site, removed := newSite(t, root), newNode(t, root, 3)
	require.ErrorContains(t, site.renewAt(t, removed, switching.replacement), "not valid under the new authority")
	require.ErrorContains(t, site.renewAt(t, newNode(t, preparing, 1), preparing.replacement), "not reached every node")
	require.Nil(t, site.reload(t).GetReplacement())
}

func TestNodeNeedsItsOwnCertificateAndOneHistory(t *testing.T) {
	root, preparing, switching, _ := startReplacement(t)
	node, other := newNode(t, root, 1), newNode(t, root, 2)
	otherIssuer := other.GetCertificate().Certificate[1]
	granted := requireValue(preparing.CertifyNode(2, 0, otherIssuer))(t)
	require.ErrorContains(t, node.AdoptReplacement(node.file, preparing.replacement, granted), "has no certificate")
	node.adopt(t, switching, 1)
	node.adopt(t, preparing, 1)
	require.Equal(t, PhaseSwitching, node.reload(t).GetReplacement().GetPhase())
	fork := requireValue(requireValue(root.CreateSuccessor())(t).AdvancePhase(PhaseFinished))(t)
	require.ErrorContains(t, node.AdoptReplacement(node.file, fork.replacement, nil), "conflicts with an earlier one")

	foreign := newNode(t, requireValue(NewAuthority())(t), 1).GetCertificate().Certificate[1]
	for name, test := range map[string]struct {
		issuer   []byte
		minEpoch uint64
	}{
		"another node": {issuer: otherIssuer}, "another cluster": {issuer: foreign},
		"a leaf":           {issuer: newNode(t, root, 1).GetCertificate().Certificate[0]},
		"an earlier epoch": {issuer: node.GetCertificate().Certificate[1], minEpoch: 2},
	} {
		_, err := preparing.CertifyNode(1, test.minEpoch, test.issuer)
		require.ErrorContains(t, err, "is not that of node 1", name)
	}
}

// OpenSSL, which curl and Python use, tries only one path.
func TestOpenSSLAcceptsANodeUnderEitherRoot(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	root, _, switching, finished := startReplacement(t)
	isAccepted := func(node party, anchor *Authority) bool {
		caFile := filepath.Join(t.TempDir(), "ca.pem")
		require.NoError(t, os.WriteFile(caFile, anchor.Certificate, 0o600))
		output, err := exec.CommandContext(t.Context(), "openssl", "verify", "-x509_strict", "-purpose", "sslserver",
			"-CAfile", caFile, "-untrusted", node.file, node.file).CombinedOutput()
		t.Logf("%s", output)
		return err == nil
	}
	node := newNode(t, root, 1)
	node.adopt(t, switching, 1)
	require.True(t, isAccepted(node, root))
	require.True(t, isAccepted(node, switching))
	node.adopt(t, finished, 1)
	require.False(t, isAccepted(node, root))
	require.True(t, isAccepted(node, finished))
}
