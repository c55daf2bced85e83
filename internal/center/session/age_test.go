package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestAgeOfABacklogUsesBothClocksOfItsSite(t *testing.T) {
	status := &wire.Status{
		Anchor: lease.Anchor{BootID: 2}, SampledAt: units.Instant(24 * time.Hour), SiteUnixMilli: 1 << 40,
	}
	for name, test := range map[string]struct {
		bootID                 lease.BootID
		flags                  wire.Flags
		age, wallAge, expected time.Duration
		isEstimated            bool
	}{
		"slow monotonic clock":    {2, 0, 99 * time.Minute, 100 * time.Minute, 100 * time.Minute, false},
		"fast monotonic clock":    {2, 0, 101 * time.Minute, 100 * time.Minute, 101 * time.Minute, false},
		"step of the wall clock":  {2, 0, time.Minute, time.Hour, time.Minute, false},
		"both clocks restarted":   {1, 0, -time.Minute, -time.Minute, -time.Minute, true},
		"restart named by a flag": {1, wire.FlagTimeEstimated, time.Minute, time.Minute, time.Minute, true},
	} {
		age, isEstimated := computeAge(&wire.Reading{
			BootID: test.bootID, Flags: test.flags, SampledAt: status.SampledAt.Add(-test.age),
			SiteUnixMilli: status.SiteUnixMilli - test.wallAge.Milliseconds(),
		}, status)
		require.Equal(t, test.expected, age, name)
		require.Equal(t, test.isEstimated, isEstimated, name)
	}
}
