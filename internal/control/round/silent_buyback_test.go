package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestCutRefusesNoBuyBackUntilTheLeasesExpire(t *testing.T) {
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
	require.Nil(t, submitSchedule("purchase", -100*units.Kilowatt), "purchase in a short cut")
	require.NotNil(t, submitSchedule("second sale", 300*units.Kilowatt), "sale in a short cut")
	f.advanceTime(2 * lease.Duration)
	require.NotNil(t, submitSchedule("late purchase", -100*units.Kilowatt), "purchase after the expiry")
}
