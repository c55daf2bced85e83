package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

func TestChangeThatIsTimedAheadCountsAsAStep(t *testing.T) {
	previous := lease.Envelope{Setpoint: 100, Changes: lease.PowerChanges{{Offset: 9 * time.Second}}}
	next := lease.Envelope{Setpoint: 100, Changes: lease.PowerChanges{{Offset: 5 * time.Second}}}
	require.Zero(t, measureStep(&previous, &next), "the same changes from another origin")
	next.Changes = lease.PowerChanges{{Offset: time.Second, Power: 130}, {Offset: 5 * time.Second}}
	require.EqualValues(t, 60, measureStep(&previous, &next))
}
