package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

func newTestSpec() ClusterSpec {
	var nodes []Addresses
	for _, prefix := range []string{"127.0.0.1:741", "127.0.0.1:742", "127.0.0.1:743", "127.0.0.1:744"} {
		nodes = append(nodes, Addresses{API: prefix + "0", Site: prefix + "1", Peer: prefix + "2"})
	}
	return ClusterSpec{Voters: nodes[:3], Gateways: nodes[3:]}
}

// initTestCluster returns the cluster directory and the content of the first node.yaml.
func initTestCluster(t testing.TB) (directory, nodeText string) {
	directory = t.TempDir()
	require.NoError(t, InitCluster(directory, newTestSpec()))
	data, err := os.ReadFile(GetNodeFile(directory, 1))
	require.NoError(t, err)
	return directory, string(data)
}

func TestNodeDirectoriesAreSelfContained(t *testing.T) {
	directory, nodeText := initTestCluster(t)
	operator, err := LoadProfile(GetProfileFile(directory))
	require.NoError(t, err)
	reader, err := LoadProfile(filepath.Join(directory, "read-only.yaml"))
	require.NoError(t, err)
	if strings.Contains(nodeText, operator.Token) {
		t.Error("node.yaml contains the operator's secret")
	}
	for id, isGateway := range map[units.NodeID]bool{1: false, 4: true} {
		moved := filepath.Join(t.TempDir(), "moved")
		require.NoError(t, os.Rename(filepath.Dir(GetNodeFile(directory, id)), moved))
		node, err := LoadNode(filepath.Join(moved, "node.yaml"))
		require.NoError(t, err)
		credentials, err := auth.LoadCredentials(node.CAFile, node.CertificateFile, node.KeyFile)
		require.NoError(t, err)
		require.NoError(t, credentials.GetCertificate().Leaf.VerifyHostname("127.0.0.1"))
		_, err = os.Stat(filepath.Join(node.DataDirectory, ControlDirectory))
		if os.IsNotExist(err) != isGateway || node.IsGateway() != isGateway {
			t.Errorf(
				"node %d: expected gateway %t, actual %t with control directory error %v",
				id,
				isGateway,
				node.IsGateway(),
				err,
			)
		}
		if node.Tokens[0] != (Token{"operator", RoleOperator, auth.HashSecret(operator.Token)}) ||
			node.Tokens[1] != (Token{"read-only", RoleReadOnly, auth.HashSecret(reader.Token)}) {
			t.Errorf("node %d: the profiles' tokens have the wrong roles: %+v", id, node.Tokens)
		}
	}
}

func TestSecretsAreReadableByOwnerOnly(t *testing.T) {
	directory, _ := initTestCluster(t)
	issuer, err := OpenSiteIssuer(directory)
	require.NoError(t, err)
	require.NoError(
		t,
		issuer.Issue("north-0", filepath.Join(directory, "site.pem"), filepath.Join(directory, "site-key.pem")),
	)
	for _, name := range []string{"ca-key.pem", "operator.yaml", "read-only.yaml",
		"node-1/node-key.pem", "node-1/secret.key", "site-key.pem"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("mode of %s: expected 0600, actual %v", name, info.Mode())
		}
	}
}

func TestClusterIsFormedOnlyOnce(t *testing.T) {
	directory, _ := initTestCluster(t)
	if err := InitCluster(directory, newTestSpec()); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("expected an error about a directory that is not empty, actual %v", err)
	}
}

func TestInvalidSpecWritesNothing(t *testing.T) {
	voters := newTestSpec().Voters
	invalidSpecs := []ClusterSpec{
		{},
		{Voters: voters[:2]},
		{Voters: voters, Gateways: voters[:1]},
		{Voters: voters, Retention: Retention{Totals: -1}},
		{Voters: voters, Retention: Retention{Readings: 30 * time.Second}},
		{Voters: voters, Retention: Retention{Totals: 30 * time.Second}},
	}
	for _, spec := range invalidSpecs {
		directory := filepath.Join(t.TempDir(), "cluster")
		err := InitCluster(directory, spec)
		if _, statErr := os.Stat(directory); err == nil || statErr == nil {
			t.Errorf("spec %+v: expected an error and no directory, actual %v", spec, err)
		}
	}
}

func loadNodeText(t *testing.T, text string) (*Node, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadNode(path)
}

func TestLoadNodeNamesInvalidField(t *testing.T) {
	_, valid := initTestCluster(t)
	for expected, text := range map[string]string{
		"empty":                         "",
		"exceeds":                       valid + strings.Repeat("#", maxFileSize),
		"field colour not found":        valid + "colour: red\n",
		"version: expected 1, actual 2": strings.Replace(valid, "version: 1", "version: 2", 1),
		"id 1 is zero or repeated":      strings.Replace(valid, "- id: 2", "- id: 1", 1),
		`role "admin"`:                  strings.Replace(valid, "role: operator", "role: admin", 1),
		"listen: addresses":             strings.Replace(valid, ":7410", "", 1),
	} {
		if _, err := loadNodeText(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error that contains %q, actual %v", expected, err)
		}
	}
}

func FuzzLoadNode(f *testing.F) {
	_, valid := initTestCluster(f)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, text string) {
		node, err := loadNodeText(t, text)
		if err == nil && (node.ID == 0 || len(node.ListVoters()) < 3 || !filepath.IsAbs(node.KeyFile)) {
			t.Errorf("accepted an unusable node: %+v", node)
		}
	})
}

func TestIssuedNodesInheritNoZone(t *testing.T) {
	directory, spec := t.TempDir(), newTestSpec()
	spec.Zones = []string{"a", "b", "c"}
	require.NoError(t, InitCluster(directory, spec))
	issuer, err := OpenNodeIssuer(directory)
	require.NoError(t, err)
	defer issuer.Close()
	require.NotEmpty(t, issuer.Template.Zone)
	require.Empty(t, issuer.buildNode(nil, Addresses{}).Zone)
	nodes, err := issuer.IssueCluster(newTestSpec(), nil, func(*Node) error { return nil })
	require.NoError(t, err)
	require.Empty(t, nodes[0].Zone)
}
