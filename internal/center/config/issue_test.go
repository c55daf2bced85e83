package config

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestGatewayAddressIsReusedOnlyAfterARemovalOrARecovery(t *testing.T) {
	newAddresses := func(host string) Addresses {
		return Addresses{API: host + ":7410", Site: host + ":7411", Peer: host + ":7412"}
	}
	directory, gateway := filepath.Join(t.TempDir(), "cluster"), newAddresses("d.example")
	spec := ClusterSpec{
		Voters: []Addresses{newAddresses("a.example"), newAddresses("b.example"), newAddresses("c.example")},
	}
	require.NoError(t, InitCluster(directory, spec))
	issuer, err := OpenNodeIssuer(directory)
	require.NoError(t, err)
	defer issuer.Close()
	_, err = issuer.IssueGateway(issuer.Template.Members, gateway)
	require.NoError(t, err)

	_, err = issuer.IssueGateway(issuer.Template.Members, gateway)
	require.ErrorContains(t, err, "belongs to gateway 4")

	issuer.MatchCluster(client.ClusterStatus{RemovedNodeIDs: []uint64{4}})
	_, err = issuer.IssueGateway(issuer.Template.Members, gateway)
	require.NoError(t, err)

	recovered, err := issuer.IssueCluster(spec, nil, func(*Node) error { return nil })
	require.NoError(t, err)
	_, err = issuer.IssueGateway(recovered[0].Members, gateway)
	require.NoError(t, err)
}
