package quantity

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDurationsNeedAUnitAndOneReading(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"2h": 2 * time.Hour, "1.5 h": 90 * time.Minute, "15 min": 15 * time.Minute, "1h30m": 90 * time.Minute,
		"250 ms": 250 * time.Millisecond, "15": 0, "1,5h": 0, "1 5m": 0, "0": 0, "-1h": 0, "1:30": 0, "2M": 0, "": 0,
		"30mins": 30 * time.Minute, "1h30mins": 90 * time.Minute, "5 mins": 5 * time.Minute, "5minss": 0, "5 m s": 0,
	} {
		actual, err := ParseDuration(text)
		require.Equal(t, expected, actual, text)
		require.Equal(t, expected == 0, err != nil, text)
	}
}

// FuzzParsePower checks that no character of an accepted text is ignored.
func FuzzParsePower(f *testing.F) {
	for _, text := range []string{"500kW", "-.5 MW", "1,5MW", "1 500kW", "5mW", "1e3W", "0.02GW", "5MWh"} {
		f.Add(text)
	}
	exponents := strings.NewReplacer("k", "e3", "K", "e3", "M", "e6", "G", "e9", " ", "")
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := ParsePower(text)
		if err != nil {
			return
		}
		expected, err := strconv.ParseFloat(exponents.Replace(text[:len(text)-1]), 64)
		require.NoError(t, err)
		require.InDelta(t, expected, float64(actual), 0)
	})
}
