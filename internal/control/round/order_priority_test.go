package round

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRenewalsOfALargeFleetWaitForAnOrderOnlyBriefly(t *testing.T) {
	f := newTestFleet(t)
	f.ScanLimits = ScanLimits{SiteCount: len(f.sites), RoutineInterval: time.Second}
	f.now = f.now.Add(lease.RenewalInterval)
	for index := range units.SiteIndex(len(f.sites)) {
		f.sendStatus(index, func(status *wire.Status) { status.Anchor.Sequence++ })
	}
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}})
	hasRenewals := func(command *fleet.Command) bool { return len(command.Renewals) > 0 }
	plan := f.Plan(f.getTime())
	require.Len(t, plan.Commands[0].Requests, 1)
	require.False(t, slices.ContainsFunc(plan.Commands, hasRenewals), "renewals beside the order")
	f.now = f.now.Add(maxScanDeferral / 2)
	require.False(t, slices.ContainsFunc(f.Plan(f.getTime()).Commands, hasRenewals), "renewals before its commit")
	f.now = f.now.Add(maxScanDeferral / 2)
	require.True(t, slices.ContainsFunc(f.Plan(f.getTime()).Commands, hasRenewals), "renewals after the deferral")
}
