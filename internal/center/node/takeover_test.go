package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTakeoverDelaysOtherWorkUntilItsFirstRoundOrItsTimeout(t *testing.T) {
	for planDelay, expected := range map[time.Duration]time.Duration{
		500 * time.Millisecond: 700 * time.Millisecond, time.Hour: maxTakeoverDuration,
	} {
		synctest.Test(t, func(t *testing.T) {
			gate, start := takeoverGate{started: make(signal, 1)}, time.Now()
			gate.waitUntilOpen()
			var shedAt time.Time
			go gate.runTakeover(func() bool { return time.Since(start) >= planDelay }, func() { shedAt = time.Now() })
			<-gate.started
			gate.waitUntilOpen()
			require.Equal(t, expected, time.Since(start))
			require.Equal(t, takeoverPollInterval, time.Since(shedAt))
		})
	}
}
