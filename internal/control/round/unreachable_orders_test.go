package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestInnerOrdersBeyondTheirReachAbsorbNoOuterSale(t *testing.T) {
	f := newLimitedGroups(t)
	f.startScopeSale("region-0", 200*units.Kilowatt, time.Second)
	f.placeScopeOrder(groupPathA, -900*units.Kilowatt)
	f.placeScopeOrder(groupPathB, -900*units.Kilowatt)
	for range 20 {
		require.InDelta(t, -300, (f.sumGroupPower(0) + f.sumGroupPower(1)).KW(), 2, "power of the region")
		f.advanceTime(time.Second)
	}
}
