package verify

import (
	"testing"
	"time"
)

// scriptBlackout islands a site that has chargeWh, runs script, and restores its grid and its charge.
func scriptBlackout(chargeWh float64, script func(*scriptedFleet, *scriptedSite)) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, s *scriptedSite) {
		s.load, s.battery.Islanded = ratedPower, true
		s.injectCharge(chargeWh)
		f.advanceTick()
		script(f, s)
		s.load, s.battery.Islanded, s.battery.Power = 0, false, 0
		s.injectCharge(800_000)
	}
}

// supplyBuilding discharges 278 Wh.
func supplyBuilding(f *scriptedFleet, s *scriptedSite) {
	s.commandBattery(ratedPower, 4*time.Second)
	f.advanceTo(f.now.Sub(runStart).Seconds() + 4)
}

func supplyBuildingAfterCut(seconds float64) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, s *scriptedSite) {
		defer f.cutSites(s)()
		f.advanceTo(seconds)
		supplyBuilding(f, s)
	}
}

// supplyBuildingAfterSavedLoss applies an envelope that states the loss, anchored at the newest reading after delay.
func supplyBuildingAfterSavedLoss(delay time.Duration) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, s *scriptedSite) {
		f.advanceTo((f.now.Sub(runStart) + delay).Seconds())
		s.envelope.IsIslandLossSaved = true
		s.applyEnvelope()
		s.envelope.IsIslandLossSaved = false
		supplyBuilding(f, s)
	}
}

func TestSavedLossReleasesTheShareOfItsOwnIslandOnly(t *testing.T) {
	const chargeWh = 50_000 + initialShare + 100
	runCases(t, []historyCase{
		{"anchor in the island", "", scriptBlackout(chargeWh, supplyBuildingAfterSavedLoss(2*time.Second))},
		{"anchor before the island", "P1: below the active floor", func(f *scriptedFleet, s *scriptedSite) {
			f.advanceTick()
			scriptBlackout(chargeWh, supplyBuildingAfterSavedLoss(0))(f, s)
		}},
	})
}

func TestFloorsInAnIsland(t *testing.T) {
	const makerMinimum, belowFloor = 50_000, "P1: below the active floor"
	runCases(t, []historyCase{
		{"client's reserve is used", "", scriptBlackout(initialFloor+100, supplyBuilding)},
		{"leased share is used", belowFloor, scriptBlackout(makerMinimum+initialShare+100, supplyBuilding)},
		{
			"share is used in fallback",
			belowFloor,
			scriptBlackout(makerMinimum+initialShare+100, supplyBuildingAfterCut(31)),
		},
		{"expired share is used", "", scriptBlackout(makerMinimum+initialShare+100, supplyBuildingAfterCut(36))},
		{"maker's minimum is used", belowFloor, scriptBlackout(makerMinimum+100, supplyBuildingAfterCut(36))},
		{"backup is withheld", "P1: withheld", scriptBlackout(initialFloor, func(f *scriptedFleet, _ *scriptedSite) {
			f.advanceTo(12)
		})},
	})
}
