package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRaiseDisplacesOnlyTheShareThatExceedsTheUsableCapacity(t *testing.T) {
	usable := escrow.GetUsableCapacity(testCapacity)
	for percent, isDisplaced := range map[units.WattHours]bool{30: false, 60: true} {
		m := newSeededModel(modelFleet{[]int{1, 2}, 0, 0.99, 0.99, 100 * units.KilowattHour})
		m.submitChange(newRaiseChange(float64(percent), m.getTime().Wall.Add(24*time.Hour), time.Hour))
		m.runStep()
		site := ReadCapability(func(read func(*View)) { read(m.GetView(m.getTime())) }).Sites[0]
		expected := max(testCapacity*percent/100+site.Share-usable, 0)
		require.Equal(t, isDisplaced, expected > 0, "a raise to %d%% beside a share of %d Wh", percent, site.Share)
		require.Less(t, expected, site.Share)
		require.Equal(t, expected, site.Raises[0].Displaced, "a raise to %d%%", percent)
	}
}
