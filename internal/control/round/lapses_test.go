package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestNewLeaderEndsTheLapsesToZeroOfAnEarlierRelease(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "")
	command := newCommand(fleet.KindDispatch, f.GetView(f.getTime()))
	command.Lapses.Add(3, fleet.LapseUnlessProlonged)
	f.commitCommand(command)
	f.electLeader()
	f.advanceTime(time.Second)
	require.Equal(t, fleet.LapseNever, f.State.Sites[3].Lapse.Kind)
}
