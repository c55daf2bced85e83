package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestVersionsAreOrderedByEpochAndThenIndex(t *testing.T) {
	ascending := []Version{{}, {Epoch: 1, Index: 9}, {Epoch: 1, Index: 10}, {Epoch: 2, Index: 1}}
	for first := range ascending {
		for second := range ascending {
			require.Equal(t, first < second, ascending[first].Before(ascending[second]))
		}
	}
}

func TestTotalFloorDependsOnTheAccounting(t *testing.T) {
	for floors, expected := range map[Floors]units.WattHours{
		{MakerMinimum: 10, ClientReserve: 30, Share: 50}:                          80,
		{MakerMinimum: 40, ClientReserve: 30, Share: 50}:                          90,
		{MakerMinimum: 10, ClientReserve: 30, Share: 50, Accounting: Overlapping}: 50,
		{MakerMinimum: 10, ClientReserve: 60, Share: 50, Accounting: Overlapping}: 60,
	} {
		require.Equal(t, expected, floors.Total(), "%+v", floors)
	}
}

func TestLeaseOnASlowClockEndsBeforeItsExpiry(t *testing.T) {
	siteDuration := ComputeEnd(0, Duration).Sub(0)
	require.LessOrEqual(t, siteDuration*101/100+ReportInterval, Duration)
	require.GreaterOrEqual(t, ExpiryWait*100/101, Duration+4*time.Second)
}

func TestEchoNeverOverstatesAnInstant(t *testing.T) {
	echo := Echo{Stamp: units.Instant(time.Hour), ReceivedAt: units.Instant(time.Minute)}
	require.Equal(t, echo.Stamp.Add(9900*time.Millisecond), echo.ComputeEarliest(echo.ReceivedAt.Add(10*time.Second)))
	require.Equal(
		t,
		echo.Stamp.Add(-10100*time.Millisecond),
		echo.ComputeEarliest(echo.ReceivedAt.Add(-10*time.Second)),
	)
}

func TestTimetableAgreesWithAnArrayOfPowers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var timetable Timetable
		var expected [20]units.Watts
		for range MaxChangeCount {
			start, power := random.IntN(len(expected)), units.Watts(random.IntN(3))
			timetable.SetPowerFrom(time.Duration(start), power)
			for offset := start; offset < len(expected); offset++ {
				expected[offset] = power
			}
		}
		require.True(t, timetable.IsValid(2))
		delay := random.IntN(len(expected))
		moved := timetable.MoveOrigin(time.Duration(delay))
		for offset, power := range expected[delay:] {
			require.Equal(t, power, moved.GetPower(time.Duration(offset)))
		}
	}
}

func TestFullTimetableKeepsItsFinalPower(t *testing.T) {
	var timetable Timetable
	for offset := range 2 * MaxChangeCount {
		timetable.SetPowerFrom(time.Duration(offset), units.Watts(offset+1))
	}
	timetable.SetPowerFrom(time.Second, 0)
	require.Zero(t, timetable.GetPower(time.Second))
}
