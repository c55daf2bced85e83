package round

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// setSitePlans plans 10 kW at each site under a demand limit of 50 kW. Sites with an odd index cost more.
func (f *testFleet) setSitePlans(duration time.Duration) {
	plans, limit := make([]SitePlan, len(f.sites)), lease.MeterLimit{IsSet: true, Power: 50 * units.Kilowatt}
	for index := range plans {
		plans[index] = SitePlan{ReserveCostPerKWhDay: float64(index % 2), Steps: []Step{{
			End:   fleet.UnixMilli(f.getTime().Wall.Add(duration).UnixMilli()),
			Plan:  commercial.SavedPlan{Setpoint: 10 * units.Kilowatt, Demand: limit, FallbackDemand: limit},
			Offer: dispatch.Offer{DischargeCost: dispatch.CostClass(index % 2), SpareMax: testRatedPower},
		}}}
	}
	f.SetSitePlans(f.term, plans)
	f.advanceTime(time.Second)
}

func (f *testFleet) countDemandLimits() (count int) {
	for index := range units.SiteIndex(len(f.sites)) {
		if envelope, _ := f.State.GetEnvelope(1, index); envelope.Meter.Demand.IsSet {
			count++
		}
	}
	return count
}

func TestOrdersOverridePlansAndThenReleaseThem(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	for _, test := range []struct {
		power      units.Watts
		limitCount int
	}{{2 * units.Megawatt, 40}, {-2 * units.Megawatt, 40}, {-2600 * units.Kilowatt, 36}} {
		f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: test.power, Duration: 5 * time.Second}}, "")
		f.advanceTime(3 * time.Second)
		f.assertPower(40, test.power)
		require.Equal(t, test.limitCount, f.countDemandLimits())
		require.LessOrEqual(t, f.sites[1].status.Power, 10*units.Kilowatt, "an expensive site discharges for the order")
		f.advanceTime(3 * time.Second)
		f.assertPower(40, 400*units.Kilowatt)
		require.Equal(t, 40, f.countDemandLimits())
	}
}

func TestNewLeaderFollowsSavedPlansUntilItsTimeout(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt, Duration: time.Second}}, "")
	f.electLeader()
	f.SetSitePlans(f.term-1, make([]SitePlan, 40))
	f.advanceTime(5 * time.Second)
	f.assertPower(40, 400*units.Kilowatt)
	f.advanceTime(replanTimeout)
	f.assertPower(40, 0)
	require.Equal(t, 40, f.countDemandLimits())
}

func TestPendingSitesFollowSavedPlansBesidePlannedOnes(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	f.electLeader()
	f.advanceTime(time.Second)
	update := SitePlanUpdate{Plans: make([]SitePlan, 40), HasPending: true}
	for index := range units.SiteIndex(40) {
		update.Plans[index].IsPending, update.Changed = index < 30, append(update.Changed, index)
	}
	f.UpdateSitePlans(f.term, update)
	f.advanceTime(5 * time.Second)
	f.assertPower(40, 300*units.Kilowatt)
	f.advanceTime(replanTimeout)
	f.assertPower(40, 0)
	require.Equal(t, 30, f.countDemandLimits())
}

func TestExpiredAndRemovedPlans(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(2 * time.Second)
	f.advanceTime(2 * time.Second)
	f.assertPower(40, 0)
	require.Equal(t, 40, f.countDemandLimits())
	f.SetSitePlans(f.term, make([]SitePlan, 40))
	f.advanceTime(time.Second)
	require.Zero(t, f.countDemandLimits())
}

func TestRebalancePlacesReserveAtCheapSites(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	// The cheap sites alone can hold half of the commitment.
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment / 2)}}, "")
	f.assertOutcome(fleet.Change{Rebalance: &fleet.RebalanceStart{}}, "")
	f.advanceTime(10 * time.Second)
	for index, row := range f.State.Ledger.Rows {
		require.Equal(t, index%2 == 0, row.Granted > 0, "site %d holds %d Wh", index, row.Granted)
	}
}

func TestPeakShavingOfRetiredSiteCountsTowardNoOrder(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(units.WattHours(0))}}, "")
	f.sites[39].status.Load = 100 * units.Kilowatt
	f.commitCommand(
		&fleet.Command{
			Plans: fleet.SiteValues[commercial.SavedPlan]{
				{Site: 39, Value: commercial.SavedPlan{FallbackDemand: lease.MeterLimit{IsSet: true}}},
			},
		},
	)
	f.advanceTime(5 * time.Second)
	f.assertOutcome(fleet.Change{RetireSite: "site-39"}, "")
	f.sites[39].isCut = true
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "")
	f.advanceTime(lease.Duration)
	f.assertPower(39, units.Megawatt)
}

// BenchmarkOrderWithPlans times the planning of one order for 4,000 sites, without and with plans.
func BenchmarkOrderWithPlans(b *testing.B) {
	for _, hasPlans := range []bool{false, true} {
		b.Run(fmt.Sprint("plans=", hasPlans), func(b *testing.B) {
			f := &testFleet{Engine: NewEngine(contact.NewExchange(1, 1)), now: units.Instant(time.Hour)}
			f.electLeader()
			definitions := make([]fleet.SiteDefinition, 4000)
			for index := range definitions {
				definitions[index] = fleet.SiteDefinition{
					ID:         fmt.Sprint(index),
					Region:     "north",
					Capacity:   testCapacity,
					RatedPower: testRatedPower,
				}
			}
			f.submitChange(fleet.Change{AddSites: definitions})
			f.advanceTime(time.Second)
			f.sites = make([]idealSite, len(definitions))
			f.advanceTime(time.Second)
			if hasPlans {
				f.setSitePlans(time.Hour)
			}
			for power := 600 * units.Megawatt; b.Loop(); power = -power { // A repeated order would change few setpoints.
				f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
				f.leader.dispatch.fanOut.ordersDueAt = 0 // No time passes between the orders.
				setpoints := f.leader.planDispatch(f.GetView(f.getTime())).Setpoints
				require.GreaterOrEqual(b, len(setpoints), int(600*units.Megawatt/testRatedPower))
			}
		})
	}
}

func TestChargeAboveDemandLimitDoesNotTaper(t *testing.T) {
	f := newTestFleet(t)
	f.SetSitePlans(f.term,
		[]SitePlan{{Steps: []Step{{End: 1, Plan: commercial.SavedPlan{Demand: lease.MeterLimit{IsSet: true}}}}}})
	f.leader.startSitePlans()
	view := f.GetView(f.getTime())
	status := &view.Records[0].Status
	status.Charge, status.Power = testCapacity-units.KilowattHour, -testRatedPower
	site := describeResponsiveSite(view, 0, view.Records[0].Status.Available)
	f.leader.applySitePlan(view, 0, 0, &site)
	if site.Offer.PeakHeadroom != testRatedPower {
		t.Fatalf("PeakHeadroom: expected %d W, actual %d W", testRatedPower, site.Offer.PeakHeadroom)
	}
}

func TestDemandLimitStaysSuspendedDuringARefill(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -testRatedPower * 40}}, "")
	f.advanceTime(3 * time.Second)
	require.Zero(t, f.countDemandLimits())
	// Without the limit the site refills faster, and would slow down again under it.
	f.sites[0].isRecharging = true
	f.advanceTime(3 * time.Second)
	require.Zero(t, f.countDemandLimits())
}

func TestIslandedSiteOffersNoPowerBeyondItsDemandLimit(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	for flags, hasHeadroom := range map[wire.Flags]bool{0: true, wire.FlagIslanded: false} {
		status := &f.Contacts.Records[0].Status
		status.Flags, status.Load = flags, 60*units.Kilowatt
		var site dispatch.Site
		f.leader.applySitePlan(f.GetView(f.getTime()), 0, fleet.UnixMilli(f.getTime().Wall.UnixMilli()), &site)
		require.Equal(t, hasHeadroom, site.Offer.PeakHeadroom > 0, "with flags %v", flags)
	}
}

func TestSilentSiteReturnsToTheDemandLimitOfItsStatement(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.setSitePlans(time.Hour)
	require.Equal(t, len(f.sites)-1, f.countDemandLimits(), "the silent site has stated its power without a limit")
	f.setCut(1, false)
	f.advanceTime(3 * time.Second)
	require.Equal(t, len(f.sites), f.countDemandLimits())
	f.setCut(1, true)
	f.advanceTime(5 * time.Second)
	require.Equal(t, len(f.sites), f.countDemandLimits(), "an acknowledged limit stays")
}

func TestStepAfterAnOrderFollowsTheLoadButNotItsNoise(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	f.sites[0].status.Load = 100 * units.Kilowatt
	request := &fleet.OrderRequest{Power: -testRatedPower * 40, Duration: 29 * time.Second}
	f.assertOutcome(fleet.Change{PlaceOrder: request}, "")
	readFinalPower := func(loadKW units.Watts) units.Watts {
		f.sites[0].status.Load = loadKW * units.Kilowatt
		f.advanceTime(lease.ReportInterval + sweepPeriod)
		timetable := f.State.Sites[0].GetTimetable()
		return timetable.GetPower(lease.Never)
	}
	for _, loadKW := range []units.Watts{100, 103, 97} {
		require.Equal(t, 54*units.Kilowatt, readFinalPower(loadKW), "at a load of %d kW", loadKW)
	}
	require.Equal(t, 104*units.Kilowatt, readFinalPower(150))
	require.Equal(t, 10*units.Kilowatt, readFinalPower(20), "the planned discharge")
}

// A site without a current step continues its saved plan. A past toggle in that would invert each later override.
func TestContinuedPlanKeepsNoPastToggle(t *testing.T) {
	f := newTestFleet(t)
	f.setSitePlans(time.Second)
	plan := f.State.GetPlan(0)
	plan.OverrideToggles[0] = time.Second
	f.State.Plans[0] = plan
	now := time.Duration(f.getTime().Wall.UnixNano())
	f.leader.dispatch.startRamp(0, now, time.Minute, lease.Timetable{Initial: -testRatedPower})
	f.advanceTime(2 * time.Second)
	envelope, _ := f.State.GetEnvelope(1, 0)
	require.False(t, envelope.Meter.Demand.IsSet, "demand limit during a ramp")
}

// An older voter would stop at an entry with toggles or doubts.
func TestLeaderSavesNoToggleOrDoubtBeforeVersion6(t *testing.T) {
	for version, isSaved := range map[fleet.ClusterVersion]bool{5: false, 6: true} {
		f := newTestFleet(t)
		f.setSitePlans(time.Hour)
		f.reportDemandToggles(len(f.sites))
		f.State.ClusterVersion = version
		start := fleet.UnixMilli(f.getTime().Wall.UnixMilli()).Add(10 * time.Second)
		f.leader.submit(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -testRatedPower * 40, Start: start}})
		f.leader.dispatch.changed.addRange(0, len(f.sites))
		view := f.GetView(f.getTime())
		view.Records[1].Status.Mode, view.Records[1].Status.Version = wire.ModeFallback, lease.Version{}
		command := f.leader.planDispatch(view)
		hasToggles := slices.ContainsFunc(command.Plans, func(plan fleet.SiteValue[commercial.SavedPlan]) bool {
			return plan.Value.OverrideToggles != lease.Toggles{}
		})
		require.Equal(t, isSaved, hasToggles, "toggles at cluster version %d", version)
		require.Equal(t, isSaved, len(command.Doubts) > 0, "doubts at cluster version %d", version)
	}
}

// reportDemandToggles makes the last siteCount sites report that they follow toggles.
func (f *testFleet) reportDemandToggles(siteCount int) {
	for index := len(f.sites) - siteCount; index < len(f.sites); index++ {
		f.sites[index].status.TogglesDemandLimit = true
	}
	f.advanceTime(2 * lease.ReportInterval)
}

// The order exceeds the demand limits by 600 kW, and each site can exceed its limit by 150 kW.
func TestLaterOrderExceedsOnlyTheDemandLimitsThatItsEnvelopesSuspend(t *testing.T) {
	const power = -2600 * units.Kilowatt
	for togglingCount, expected := range map[int]units.Watts{0: -2 * units.Megawatt, 5: power} {
		f := newTestFleet(t)
		f.setSitePlans(time.Hour)
		f.reportDemandToggles(togglingCount)
		start := fleet.UnixMilli(f.getTime().Wall.UnixMilli()).Add(10 * time.Second)
		f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Start: start}}, "")
		f.advanceTime(3 * time.Second)
		var planned units.Watts
		for index := range f.sites {
			setpoint := f.State.Sites[index].GetSetpoint(start)
			planned += setpoint
			if !f.sites[index].status.TogglesDemandLimit {
				require.GreaterOrEqual(t, setpoint, -50*units.Kilowatt, "later setpoint of site %d", index)
			}
		}
		require.Equal(t, expected, planned, "with toggles at %d sites", togglingCount)
		f.advanceTime(7500 * time.Millisecond)
		f.assertPower(40, power)
	}
}
