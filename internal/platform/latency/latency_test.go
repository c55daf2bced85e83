package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeanCoversOnlyTheWindow(t *testing.T) {
	var meter Meter
	window := Window{Length: 2}
	require.Zero(t, window.UpdateMean(meter.GetTotal()))
	meter.RecordDuration(time.Second)
	require.Equal(t, time.Second, window.UpdateMean(meter.GetTotal()))
	meter.RecordDuration(3 * time.Second)
	require.Equal(t, 2*time.Second, window.UpdateMean(meter.GetTotal()))
	require.Equal(t, 3*time.Second, window.UpdateMean(meter.GetTotal()))
	require.Zero(t, window.UpdateMean(meter.GetTotal()))
	require.Equal(t, Total{Count: 2, Sum: 4 * time.Second}, meter.GetTotal())
}
