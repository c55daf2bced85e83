package authority

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// Node 1 leads with a certificate from before the replacement, and node 2 is in phase switching.
func TestOutdatedLeaderAcceptsThePhaseOfTheOtherNodes(t *testing.T) {
	root, err := auth.NewAuthority()
	require.NoError(t, err)
	pair, err := root.IssueNode(1, nil)
	require.NoError(t, err)
	credentials, err := auth.ParseCredentials(root.Certificate, pair)
	require.NoError(t, err)
	preparing, err := root.CreateSuccessor()
	require.NoError(t, err)
	switching, err := preparing.AdvancePhase(auth.PhaseSwitching)
	require.NoError(t, err)
	offered := switching.GetReplacement()
	var membership replica.Membership
	leader := NewDistributor(Config{
		ID: 1, Credentials: credentials,
		GetMembership: func() replica.Membership { return membership },
		ListGateways:  func() []units.NodeID { return nil },
	})
	payload, err := json.Marshal(message{Report: &Report{
		Generation: offered.GetGeneration(), Phase: offered.GetPhase(), Step: offered.GetStep(),
		RootHash: auth.HashCertificate(offered.GetRoot()),
	}})
	require.NoError(t, err)
	leader.HandleMessage(2, payload)
	require.Len(t, leader.ListNodes(), 2)
	require.ErrorContains(t, leader.CheckNodes(offered), "node 1 is in phase original", "node 2 is a gateway")
	membership.Members = []replica.Member{{ID: 1}, {ID: 2}}
	require.NoError(t, leader.CheckNodes(offered))
	require.Equal(t, auth.PhaseSwitching, leader.GetNewestReport().Phase)
	finished, err := switching.AdvancePhase(auth.PhaseFinished)
	require.NoError(t, err)
	require.ErrorContains(t, leader.CheckNodes(finished.GetReplacement()), "node 1 is in phase original")
}
