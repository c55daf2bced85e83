package sunspec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShorterIdleTimerIsWrittenFirstOnlyWithoutPower(t *testing.T) {
	controls := make(block, 128)
	controls.setBits(pointPercent, 0x8000) // Not implemented
	controls.setBits(pointReversionTimeout, uint64(maxIdleTimeout/time.Second))
	timerRange := pointRange{pointReversionEnable, pointReversionTimeout}
	require.Equal(t, timerRange, listControlWrites(controls, 0, idleTimeout)[0])
	controls.setBits(pointSetpoint, 1)
	require.Equal(t, timerRange, listControlWrites(controls, 0, idleTimeout)[1])
}
