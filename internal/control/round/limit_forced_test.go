package round

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newImportLimitedGroups gives the first two sites of group a an import limit of 200 kW.
func newImportLimitedGroups(t *testing.T) *testFleet {
	f := newLimitedGroups(t)
	importLimit := &lease.MeterLimit{IsSet: true, Power: 200 * units.Kilowatt}
	update := commercial.TermsUpdate{Sites: []string{"site-0", "site-1"}, Import: importLimit}
	f.assertOutcome(newTermsChange(update), "")
	return f
}

// isLaterSaleRefused submits a sale of group b that fits only while those two sites need no more than their part.
func (f *testFleet) isLaterSaleRefused(reference string, start time.Time) bool {
	sale := newBlockSale(reference, start, time.Minute, 220*units.Kilowatt)
	sale.SetSchedule.Region = groupPathB
	key := f.submitChange(sale)
	f.advanceTime(3 * time.Second)
	return f.State.Results.Find(key).Refusal != nil
}

func TestLaterSaleLeavesTheAllowanceThatAnImportLimitNeeds(t *testing.T) {
	f := newImportLimitedGroups(t)
	start := f.getTime().Wall.Add(forcedHorizon + time.Minute)
	f.sites[0].status.Load, f.sites[1].status.Load = 320*units.Kilowatt, 320*units.Kilowatt
	f.advanceTime(3 * time.Second)
	require.True(t, f.isLaterSaleRefused("first", start), "beside the load")
	f.sites[0].status.Load, f.sites[1].status.Load = 0, 0
	f.advanceTime(3 * time.Second)
	require.False(t, f.isLaterSaleRefused("second", start), "after its end")
}

func TestSaleLeavesTheAllowanceOfAnImportLimitOnlyAtAForecastPeak(t *testing.T) {
	f := newImportLimitedGroups(t)
	now, peak := f.getTime().Wall, f.getTime().Wall.Add(3*time.Hour)
	var slots capability.OutlookSlots
	for index := range slots {
		slots[index].DemandLimitKW = float32(math.Inf(1))
	}
	slots[capability.FindOutlookSlot(fleet.UnixMilli(peak.UnixMilli()))].LoadKW = 320
	plans := make([]SitePlan, len(f.sites))
	plans[0].Outlook = capability.NewOutlook(fleet.UnixMilli(now.UnixMilli()), &slots)
	plans[1].Outlook = plans[0].Outlook
	f.SetSitePlans(f.term, plans)
	f.advanceTime(3 * time.Second)
	require.True(t, f.isLaterSaleRefused("first", peak), "at the peak")
	require.False(t, f.isLaterSaleRefused("second", peak.Add(-time.Hour)), "before it")
}
