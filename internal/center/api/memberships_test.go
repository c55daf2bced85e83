package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// Node 4 replaces node 3. The telemetry log follows the control log, and has yet to take a step.
func TestCommandsDuringReplacement(t *testing.T) {
	pending := replica.Membership{
		Members: []replica.Member{{ID: 1}, {ID: 2}, {ID: 3, IsLeaving: true}, {ID: 4, IsLearner: true}},
	}
	progress := replica.Progress{Members: []replica.MemberProgress{
		{Member: pending.Members[0], IsActive: true}, {Member: pending.Members[1], IsActive: true},
	}}
	for name, control := range map[string]replica.Membership{
		"copying":  pending,
		"removed":  {Members: []replica.Member{{ID: 1}, {ID: 2}, {ID: 4, IsLearner: true}}, Removed: []units.NodeID{3}},
		"promoted": {Members: []replica.Member{{ID: 1}, {ID: 2}, {ID: 4}}, Removed: []units.NodeID{3}},
	} {
		t.Run(name, func(t *testing.T) {
			current := memberships{control: control, telemetry: pending}
			target, err := current.computeRemoval(4, progress)
			if control.IsRemoved(3) {
				require.ErrorContains(t, err, "node 3 has already left; wait, or replace node 4")
			} else {
				require.NoError(t, err)
				require.Equal(t, []units.NodeID{1, 2, 3}, replica.ListIDs(target))
			}
			target, err = current.computeAddition(replica.Member{ID: 5}, 4)
			require.NoError(t, err)
			require.Equal(t, []units.NodeID{1, 2, 5}, replica.ListIDs(target))

			for _, replaced := range []units.NodeID{0, 2, 3} {
				_, err = current.computeAddition(replica.Member{ID: 5}, replaced)
				require.ErrorContains(t, err, "is still", "replaced node %d", replaced)
			}
			_, err = current.computeRemoval(2, progress)
			require.ErrorContains(t, err, "is still")
		})
	}
}

func TestOnlyAReplacementTakesTheAddressOfAVoter(t *testing.T) {
	voters := replica.Membership{Members: []replica.Member{{ID: 1}, {ID: 2}, {ID: 3, Address: "third:7412"}}}
	current, added := memberships{control: voters, telemetry: voters}, replica.Member{ID: 4, Address: "third:7412"}
	for _, replaced := range []units.NodeID{0, 2} {
		_, err := current.computeAddition(added, replaced)
		require.ErrorContains(t, err, "node 3 has the peer address")
	}
	_, err := current.computeAddition(added, 3)
	require.NoError(t, err)
}
