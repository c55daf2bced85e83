package fleet

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachActorHasItsOwnIdempotencyKeys(t *testing.T) {
	state, index := NewState(), uint64(1)
	submit := func(version ClusterVersion, actor, key string, order OrderID) *Result {
		index++
		request := Request{Change: Change{Key: key, Actor: actor, CancelOrder: order}}
		return state.Apply(index, 1, &Command{ClusterVersion: version, Requests: []Request{request}}).Results[0]
	}
	shared := submit(2, "trader", "old", 1)
	require.Equal(t, RefusedConflict, submit(2, "utility", "old", 2).Refusal.Code, "version 2 shares the keys")
	require.Same(t, shared, submit(3, "trader", "old", 1), "a repetition across the upgrade")
	require.Equal(t, RefusedNotFound, submit(3, "utility", "old", 2).Refusal.Code)

	ofTrader, ofUtility := submit(3, "trader", "new", 1), submit(3, "utility", "new", 2)
	require.Equal(t, RefusedNotFound, ofUtility.Refusal.Code)
	state, err := ReadSnapshot(bytes.NewReader(state.EncodeSnapshot()))
	require.NoError(t, err)
	require.Equal(t, ofTrader.Version, submit(3, "trader", "new", 1).Version)
	require.Equal(t, ofUtility.Version, submit(3, "utility", "new", 2).Version)
	require.Equal(t, RefusedConflict, submit(3, "trader", "new", 3).Refusal.Code)
}

func TestOrderUnderAnotherActorsKeyIsProjected(t *testing.T) {
	state := NewState()
	refused := Request{Change: Change{Key: "shared", Actor: "trader", CancelOrder: 9}}
	state.Apply(2, 1, &Command{ClusterVersion: 3, Requests: []Request{refused}})
	order := Request{Change: Change{Key: "shared", Actor: "operator", PlaceOrder: &OrderRequest{Power: 100}}}
	targets := state.ProjectTargets(&Command{Time: 1000, Requests: []Request{order}})[0].Targets
	require.Len(t, targets, 1)
	require.EqualValues(t, 100, targets[0].Power)
}
