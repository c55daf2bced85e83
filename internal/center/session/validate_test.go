package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestIslandMayExceedTheRatedPower(t *testing.T) {
	site := Site{Capacity: 600 * units.KilowattHour, RatedPower: 125 * units.Kilowatt}
	for power, isValid := range map[units.Watts]bool{180 * units.Kilowatt: true, 5 * units.Megawatt: false} {
		status := wire.Status{
			Sequence: 1, Anchor: lease.Anchor{BootID: 1, Sequence: 1}, Flags: wire.FlagIslanded, BackupPower: power,
		}
		require.Equal(t, isValid, site.validateStatus(&status) == nil, "status at %d W", power)
		reading := wire.Reading{BootID: 1, Sequence: 1, Flags: wire.FlagIslanded, Power: power}
		require.Equal(t, isValid, site.validateReading(&reading) == nil, "reading at %d W", power)
		reading.Flags = 0
		require.Error(t, site.validateReading(&reading), "reading on the grid at %d W", power)
	}
}
