package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestLimitingAStatusLeavesItsCopiesUnchanged(t *testing.T) {
	var original wire.Status
	original.Statement.Power.Changes = lease.PowerChanges{{Offset: time.Second, Power: 500}}
	limited := original
	LimitRelayedPowers(&limited, 100)
	require.EqualValues(t, 110, limited.Statement.Power.Changes[0].Power)
	require.EqualValues(t, 500, original.Statement.Power.Changes[0].Power)
}
