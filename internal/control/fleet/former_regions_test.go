package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSiteKeepsItsMovesUntilTheirMonthIsClosed(t *testing.T) {
	countMoves := func(version ClusterVersion, closedMonths ...string) int {
		f := newHistoryFixture(version)
		site := SiteDefinition{ID: "a", Region: "north", Capacity: units.KilowattHour, RatedPower: 300}
		f.applyChange(Change{AddSites: []SiteDefinition{site}})
		f.Ledger.Rows[0].State, f.Ledger.Rows[0].Service = escrow.Expired, escrow.OutOfService
		for _, month := range closedMonths {
			require.NoError(t, f.ClosedMonths.Add(commercial.MonthClosure{Month: month}, "", 0))
		}
		for index := range maxFormerRegionCount + 20 {
			f.applyChange(Change{EditSite: &SiteEdit{Site: "a", Region: fmt.Sprint("region-", index%2)}})
		}
		return len(f.Sites[0].FormerRegions)
	}
	require.Equal(t, maxFormerRegionCount, countMoves(6))
	require.Equal(t, maxFormerRegionCount, countMoves(7, "1969-12", "1970-01"))
	require.Equal(t, maxFormerRegionCount+20, countMoves(7), "moves of an open month")
	require.Equal(t, maxFormerRegionCount+20, countMoves(7, "1970-01"), "moves of a month that is open in another zone")
}
