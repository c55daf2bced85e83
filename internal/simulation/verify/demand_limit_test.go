package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// scriptChargeWithoutQuorum orders a charge of 100 kW for each site from 12 s on, which exceeds their demand limits by
// 80 kW. The quorum is lost from 10 s to 20 s. In that time each load rises by loadRise, and each site runs at power.
func scriptChargeWithoutQuorum(loadRise, power units.Watts) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, _ *scriptedSite) {
		const load, limit, orderedPower = 80 * units.Kilowatt, 100 * units.Kilowatt, -100 * units.Kilowatt
		holdPower := func(seconds float64, sitePower units.Watts) {
			f.holdPower(seconds, testRegionSize*sitePower, 2*testRegionSize*sitePower)
		}
		f.run.HasPlans = true
		for _, s := range f.sites {
			s.load, s.envelope.HasImportLimit, s.envelope.ImportLimit = load, true, limit
		}
		f.advanceTo(4)
		f.placeOrder(history.Order{Power: 3 * testRegionSize * orderedPower, Start: getInstant(12)})
		f.advanceTo(10)
		undoFault := f.startFault(history.Fault{Action: history.PauseReplica, Nodes: []int{0, 1}})
		for _, s := range f.sites {
			s.load += loadRise
		}
		f.advanceTo(12)
		holdPower(20, power)
		undoFault()
		holdPower(21, orderedPower)
	}
}

func TestKnownOrderOutranksDemandLimitsWithoutContact(t *testing.T) {
	const kW = units.Kilowatt
	runCases(t, []historyCase{
		{"the limits are suspended", "", scriptChargeWithoutQuorum(0, -100*kW)},
		{"the limits are kept", offTarget, scriptChargeWithoutQuorum(0, -20*kW)},
		{"the limits are kept at a higher load", offTarget, scriptChargeWithoutQuorum(10*kW, -10*kW)},
	})
	require.Zero(t, checkScript(t, scriptChargeWithoutQuorum(0, -20*kW)).Tracking.InfeasibleS)
}

func TestSilentSitesShaveALoadThatRisesInTheSilence(t *testing.T) {
	const kW, otherPower = units.Kilowatt, -200 * units.Kilowatt * testRegionSize
	// The order fits the limits of 200 kW at the reported load of 80 kW, and exceeds them by 30 kW at 130 kW.
	scriptShaving := func(laterLoad, power, laterOtherPower units.Watts) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, _ *scriptedSite) {
			const northPower = -100 * kW * testRegionSize
			for _, s := range f.getNorth() {
				s.load, s.envelope.HasImportLimit, s.envelope.ImportLimit = 80*kW, true, 200*kW
			}
			f.placeOrder(history.Order{Power: northPower + otherPower})
			f.holdPower(7, northPower, otherPower)
			undoFault := f.startFault(history.Fault{Action: history.PauseReplica, Nodes: []int{0, 1}})
			for _, s := range f.getNorth() {
				s.load = laterLoad
			}
			f.holdPower(16, power*testRegionSize, laterOtherPower)
			undoFault()
			f.holdPower(17, northPower, otherPower)
		}
	}
	runCases(t, []historyCase{
		{"they hold their limits", "", scriptShaving(130*kW, -70*kW, otherPower)},
		{"they stop charging", offTarget, scriptShaving(130*kW, 0, otherPower)},
		{"they shave nothing, and the others stop", offTarget, scriptShaving(500*kW, -100*kW, 0)},
		{"the load has not risen", offTarget, scriptShaving(80*kW, -70*kW, otherPower)},
	})
}
