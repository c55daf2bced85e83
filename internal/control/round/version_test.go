package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func startLeaderOfVersion(version fleet.ClusterVersion) *Engine {
	replica := NewEngine(contact.NewExchange(1, 1))
	replica.Contacts.SetVoters([]units.NodeID{1, 2, 3})
	for _, voter := range []units.NodeID{2, 3} {
		replica.Contacts.Receive(voter, &contact.Batch{Incarnation: 1, UnixNano: 1e9, EchoIncarnation: 1}, 1)
		replica.Contacts.HandleReset(voter) // The leader then waits for no records.
	}
	replica.State.ClusterVersion = version
	replica.StartLeading(1, 1, 1)
	return replica
}

func TestClusterVersionRisesOnlyOnceEveryMemberSupportsIt(t *testing.T) {
	replica, at := startLeaderOfVersion(fleet.MinWritableVersion-1), contact.Time{Now: 1, Wall: time.Unix(1, 0)}
	announceVersion := func(node units.NodeID, version fleet.ClusterVersion) {
		batch := &contact.Batch{Incarnation: uint64(version), SupportedVersion: uint32(version)}
		replica.Agreement.HandleBatch(node, batch)
	}
	replica.Submit(fleet.Change{Key: "order", PlaceOrder: &fleet.OrderRequest{}})
	announceVersion(2, fleet.SupportedVersion)
	require.Empty(t, replica.Plan(at).Commands, "commands while a member is silent")
	announceVersion(3, fleet.SupportedVersion-1)
	require.Empty(t, replica.Plan(at).Commands, "commands while a member is outdated")
	require.Equal(t, []units.NodeID{3}, replica.GetView(at).OutdatedVoters)

	announceVersion(3, fleet.SupportedVersion)
	replica.Apply(1, 1, replica.Plan(at).Commands[0], at.Now)
	require.Equal(t, fleet.SupportedVersion, replica.State.ClusterVersion)
}

func TestNewOrUpgradedClusterWaitsForNoMember(t *testing.T) {
	for _, version := range []fleet.ClusterVersion{0, fleet.SupportedVersion} {
		replica, at := startLeaderOfVersion(version), contact.Time{Now: 1, Wall: time.Unix(1, 0)}
		replica.Submit(fleet.Change{Key: "order", PlaceOrder: &fleet.OrderRequest{}})
		replica.Apply(1, 1, replica.Plan(at).Commands[0], at.Now)
		require.Equal(t, fleet.SupportedVersion, replica.State.ClusterVersion)
	}
}

func TestVersion4ClusterGetsNoNewerEntry(t *testing.T) {
	replica, at := startLeaderOfVersion(4), contact.Time{Now: 1, Wall: time.Unix(1, 0)}
	replica.Submit(fleet.Change{Key: "order", PlaceOrder: &fleet.OrderRequest{}})
	replica.Apply(1, 1, replica.Plan(at).Commands[0], at.Now)
	require.EqualValues(t, 4, replica.State.ClusterVersion)
	require.Equal(t, []units.NodeID{2, 3}, replica.GetView(at).OutdatedVoters)
}
