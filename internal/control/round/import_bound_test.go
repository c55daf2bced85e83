package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestImportBoundFollowsTheStepsOfItsLimitBesideTheTerms(t *testing.T) {
	const own, lower, higher = 200 * units.Kilowatt, 50 * units.Kilowatt, 300 * units.Kilowatt
	f := newTestFleet(t)
	terms := commercial.TermsUpdate{Sites: []string{"site-1"}, Import: &lease.MeterLimit{IsSet: true, Power: own}}
	f.assertOutcome(newTermsChange(terms), "")
	limit := &allowance.Limit{
		Name: "utility", Scope: scopetree.Scope{SiteID: "site-1"}, BoundsImport: true,
		Base: allowance.UnlimitedPowers, Default: allowance.UnlimitedPowers,
	}
	start := fleet.UnixMilli(f.getTime().Wall.Add(time.Minute).UnixMilli())
	for _, power := range []units.Watts{lower, higher, lower} {
		step := allowance.Step{Start: start, End: start.Add(time.Minute)}
		step.Power = allowance.Powers{allowance.Discharge: allowance.Unlimited, allowance.Charge: power}
		limit.Steps, start = append(limit.Steps, step), step.End
	}
	f.assertOutcome(fleet.Change{SetLimit: limit}, "")
	requireImportAfter := func(delay time.Duration, expected units.Watts) {
		t.Helper()
		f.advanceTime(delay)
		envelope, _ := f.State.GetEnvelope(0, 1)
		require.Equal(t, lease.MeterLimit{IsSet: true, Power: expected}, envelope.Meter.Import)
		other, _ := f.State.GetEnvelope(0, 0)
		require.Zero(t, other.Meter.Import)
	}
	requireImportAfter(40*time.Second, own)
	requireImportAfter(14*time.Second, lower) // The step starts in 6 s.
	requireImportAfter(69*time.Second, lower) // It has ended 3 s ago.
	requireImportAfter(10*time.Second, own)
	requireImportAfter(time.Minute, lower)
	f.assertOutcome(fleet.Change{RemoveLimit: limit.Name}, "")
	requireImportAfter(0, own)
	require.Zero(t, f.State.Economics.ImportBound)
}

func TestMeteredImportAboveItsBoundIsAnExcessOfTheLimit(t *testing.T) {
	const bound, load = 40 * units.Kilowatt, 100 * units.Kilowatt
	f := newTestFleet(t)
	powers := allowance.Powers{allowance.Discharge: allowance.Unlimited, allowance.Charge: bound}
	f.assertOutcome(fleet.Change{SetLimit: &allowance.Limit{
		Name: "utility", Scope: scopetree.Scope{SiteID: "site-1"}, BoundsImport: true, Base: powers, Default: powers,
	}}, "")
	measureExcess := func(load units.Watts, flags wire.Flags) units.Watts {
		f.sites[1].status.Load, f.sites[1].status.Flags = load, flags
		f.advanceTime(2 * time.Second)
		return f.GetView(f.getTime()).MeasureLimitExcess(0)[allowance.Charge]
	}
	require.Zero(t, measureExcess(bound, 0), "at the bound")
	require.Zero(t, measureExcess(load, wire.FlagIslanded), "in a blackout")
	require.Zero(t, measureExcess(load, wire.FlagLoadUnknown), "without a meter")
	excess := measureExcess(load, 0)
	require.Equal(t, load-bound, excess, "excess")
}
