package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestKnownIssueCutRefusesNoBuyBackUntilTheLeasesExpire(t *testing.T) {
	f := newTestFleet(t)
	start := f.getTime().Wall.Add(24 * time.Hour)
	submitSchedule := func(reference string, power units.Watts) *fleet.Refusal {
		change := newBlockSale(reference, start, time.Minute, power)
		change.SetSchedule.Region = "region-0"
		key := f.submitChange(change)
		f.advanceTime(5 * time.Second)
		return f.State.Results.Find(key).Refusal
	}
	require.Nil(t, submitSchedule("sale", 300*units.Kilowatt))
	f.setCut(testRegionSize, true)
	f.advanceTime(8 * time.Second)
	refusal := submitSchedule("purchase", -100*units.Kilowatt)
	expectedfailure.Run(t, "purchase in a short cut", func(t require.TestingT) {
		require.Nil(t, refusal, "purchase in a short cut")
	})
	require.NotNil(t, submitSchedule("second sale", 300*units.Kilowatt), "sale in a short cut")
	f.advanceTime(2 * lease.Duration)
	require.NotNil(t, submitSchedule("late purchase", -100*units.Kilowatt), "purchase after the expiry")
}
