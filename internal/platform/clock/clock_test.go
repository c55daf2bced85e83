package clock

import (
	"testing"
	"time"
)

func TestDriftingClockConvertsToTheHostTimeOfItsReading(t *testing.T) {
	for _, driftPPM := range []float64{-10_000, 200} {
		c := New(time.Hour, driftPPM)
		before, reading, after := Now(), c.Now(), Now()
		host := c.ConvertToHost(reading)
		if host < before-1 || host > after+1 {
			t.Errorf("host time is %d, expected %d to %d", host, before, after)
		}
		if actual := float64(reading-host) / float64(host) * 1e6; actual < driftPPM-1 || actual > driftPPM+1 {
			t.Errorf("drift is %g ppm, expected %g", actual, driftPPM)
		}
	}
}

func TestWallOffsetCanBeStepped(t *testing.T) {
	c := New(time.Hour, 0)
	c.SetWallOffset(-2 * time.Hour)
	if offset := time.Until(c.ReadWall()).Round(time.Hour); offset != -2*time.Hour {
		t.Errorf("wall offset is %v, expected -2h", offset)
	}
}
