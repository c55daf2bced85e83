package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestKnownIssueAllowanceOfASilentSiteIsSubtractedOnlyAtItsExpiry(t *testing.T) {
	f, limit := newTightlyLimitedFleet(t)
	f.placeScopeOrder("region-0", limit)
	f.setCut(testRegionSize, true)
	f.advanceTime(15 * time.Second)
	others := f.State.Ledger.GetDeliverable() - f.State.Ledger.GetRegionDeliverable(0)
	expectedfailure.Run(t, "is not less", func(t require.TestingT) {
		require.Less(t, others, testCommitment/100)
	})
}

func TestKnownIssueLaterSaleCountsOnTheAllowanceThatAnImportLimitNeeds(t *testing.T) {
	f := newLimitedGroups(t)
	importLimit := &lease.MeterLimit{IsSet: true, Power: 200 * units.Kilowatt}
	f.assertOutcome(
		newTermsChange(commercial.TermsUpdate{Sites: []string{"site-0", "site-1"}, Import: importLimit}),
		"",
	)
	f.sites[0].status.Load, f.sites[1].status.Load = 320*units.Kilowatt, 320*units.Kilowatt
	f.advanceTime(3 * time.Second)
	sale := newBlockSale("sale", f.getTime().Wall.Add(forcedHorizon+time.Minute), time.Minute, 220*units.Kilowatt)
	sale.SetSchedule.Region = groupPathB
	key := f.submitChange(sale)
	f.advanceTime(3 * time.Second)
	expectedfailure.Run(t, "Expected value not to be nil", func(t require.TestingT) {
		require.NotNil(t, f.State.Results.Find(key).Refusal)
	})
}
