package settlement

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

func requireEstimate(t *testing.T, row client.SettlementRow, estimate, low, high units.WattHours) {
	t.Helper()
	require.Equal(t, []any{client.SettlementEstimated, estimate, low, high},
		[]any{row.Status, row.Metered, *row.MeteredLow, *row.MeteredHigh}, row.Trade)
}

func TestSiteThatIsAddedAfterAFinishedRecoveryIsNotAwaited(t *testing.T) {
	state := fleet.NewState()
	state.StartEpoch(2)
	for index, id := range []string{"lost", "new"} {
		site := fleet.SiteDefinition{ID: id, Region: "north", Capacity: 10_000, RatedPower: 3_600}
		request := fleet.Request{Change: fleet.Change{Key: id, AddSites: []fleet.SiteDefinition{site}}}
		state.Apply(uint64(index+1), 1, &fleet.Command{Time: tradeStart, Requests: []fleet.Request{request}})
		state.AwaitsCommitment = false
	}
	sites := CopyInputs(state, tradeStart).Sites
	require.Equal(t, []bool{true, false}, []bool{sites[0].mayHaveLostLease, sites[1].mayHaveLostLease})
}

// Site b is lost, and is registered in north, like site a. Its true region is unknown.
func TestLostSiteIsCreditedToNoRegionalTrade(t *testing.T) {
	for scope := range 2 {
		f := newFixture(t)
		f.inputs.Regions, f.inputs.lostSites, f.lacksCopies = []string{"north", "south"}, []units.SiteIndex{1}, true
		f.inputs.Trades[0].Scope = scope
		f.recordIntervals()
		own := units.WattHours(3_600 * (1 - scope))
		requireEstimate(t, f.listRows()["order-1"], own, own, own+3_600)
		for _, site := range f.buildReport(client.BySite).Sites {
			require.Equal(t, []any{"a", own}, []any{site.SiteID, site.Metered})
		}
		f.lacksCopies, f.backlogCount = false, 1
		f.recordIntervals()
		f.requireResult(client.SettlementComplete, own)
	}
}

func TestLostSiteIsCreditedToASoleTradeOfTheFleet(t *testing.T) {
	f := newFixture(t)
	f.inputs.lostSites, f.lacksCopies = []units.SiteIndex{1}, true
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 7_200)
}

// South sells 3.6 kW beside a purchase of the fleet. Its meter shows nothing, or the sale.
func TestCarriedEnergyIsEstimatedIfARecoveryMayHaveLostItsReachBound(t *testing.T) {
	hour := Period{tradeStart, tradeStart.Add(time.Hour)}
	for name, test := range map[string]struct {
		lostPeriods    []Period
		reachLostUntil fleet.UnixMilli
		southFactor    units.WattHours
		isEstimated    bool
	}{
		"no recovery":         {},
		"earlier recovery":    {lostPeriods: []Period{{0, hour.Start}}, reachLostUntil: hour.Start},
		"restore":             {lostPeriods: []Period{hour}, isEstimated: true},
		"discarded telemetry": {reachLostUntil: hour.End, isEstimated: true},
		"metered sale":        {lostPeriods: []Period{hour}, southFactor: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.inputs.Regions, f.inputs.Sites[1].Region = []string{"north", "south"}, 1
			f.inputs.lostPeriods, f.inputs.reachLostUntil = test.lostPeriods, test.reachLostUntil
			f.inputs.Trades = []Trade{
				{Kind: KindSchedule, ID: 1, Scope: 1, Spans: []Span{{Period: hour, Power: 3_600}}},
				{Kind: KindSchedule, ID: 2, Scope: fleetScope, Spans: []Span{{Period: hour, Power: -3_600}}},
			}
			f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
				value.Net *= test.southFactor * (2*units.WattHours(site) - 1)
			}
			f.recordIntervals()
			rows := f.listRows()
			if test.isEstimated {
				requireEstimate(t, rows["schedule-1"], 3_600, 0, 7_200)
				requireEstimate(t, rows["schedule-2"], -3_600, -7_200, 0)
			} else {
				require.Equal(t, client.SettlementComplete, rows["schedule-1"].Status)
				require.Equal(t, client.SettlementComplete, rows["schedule-2"].Status)
			}
		})
	}
}

// buildReadings returns a site's readings around the fixture's hour. Those after stepAt are dated later by step.
func buildReadings(stepAt fleet.UnixMilli, step time.Duration, restartsHost bool) (readings []telemetry.Reading) {
	for at := tradeStart.Add(-time.Hour); at < tradeStart.Add(2*time.Hour); at = at.Add(lease.ReportInterval) {
		reading := telemetry.Reading{CorrectedUnixMilli: int64(at), Reading: wire.Reading{
			Sequence: uint64(len(readings) + 1), SiteUnixMilli: int64(at), SampledAt: units.Instant(at.GetOffset()),
		}}
		if at > stepAt {
			reading.CorrectedUnixMilli += step.Milliseconds()
		}
		if at > stepAt && restartsHost {
			reading.BootID, reading.SampledAt = 1, units.Instant((at - stepAt).GetOffset())
		}
		readings = append(readings, reading)
	}
	slices.SortStableFunc(readings, func(a, b telemetry.Reading) int {
		return cmp.Compare(a.CorrectedUnixMilli, b.CorrectedUnixMilli)
	})
	return readings
}

// The order runs from the backup to the recovery. Three sites of 7.2 kW each deliver half of that.
func TestTradeIsEstimatedIfARecoveryHasLostAClockStep(t *testing.T) {
	const step, onePass, twoPasses = 10 * time.Minute, 1, 2
	for name, test := range map[string]struct {
		step, heldStep, telemetryLead time.Duration
		isKnown, restartsHost         bool
		steadySiteCount               int
		expectedPassCount             units.WattHours
	}{
		"no step":               {},
		"slewed clocks":         {step: 3 * time.Second},
		"restarted hosts":       {restartsHost: true},
		"one wrong site":        {step: step, steadySiteCount: 2},
		"known step":            {step: step, isKnown: true},
		"known step back":       {step: -step, isKnown: true},
		"lost step":             {step: step, expectedPassCount: onePass},
		"lost step and restart": {step: step, restartsHost: true, expectedPassCount: onePass},
		"newer telemetry":       {step: step, telemetryLead: 20 * time.Minute, expectedPassCount: onePass},
		"lost step back":        {step: -step, expectedPassCount: twoPasses},
		"held step":             {heldStep: step, expectedPassCount: onePass},
	} {
		t.Run(name, func(t *testing.T) {
			f, state := newFixture(t), fleet.NewState()
			state.Calendar.Time, state.Calendar.Steps.Held = tradeStart, test.heldStep
			state.StartEpoch(2)
			state.LostPeriods[0].End = tradeStart.Add(time.Hour)
			if test.isKnown {
				state.Calendar.AcceptedSteps = test.step
				state.Calendar.RecentSteps = []contact.AcceptedStep{{Time: tradeStart + 1, Size: test.step}}
			}
			inputs := CopyInputs(state, f.inputs.Horizon)
			inputs.Trades, inputs.Regions = f.inputs.Trades, f.inputs.Regions
			f.readings = map[units.SiteIndex][]telemetry.Reading{}
			for site := range 3 {
				inputs.Sites = append(inputs.Sites, Site{RatedPower: 7_200})
				siteStep := test.step
				if site < test.steadySiteCount {
					siteStep = 0
				}
				stepAt := tradeStart.Add(test.telemetryLead)
				f.readings[units.SiteIndex(site)] = buildReadings(stepAt, siteStep, test.restartsHost)
			}
			*f.inputs = *inputs
			f.recordIntervals()
			if test.expectedPassCount == 0 {
				f.requireResult(client.SettlementComplete, 10_800)
				return
			}
			maxEnergy := test.expectedPassCount * 3 * 12 * telemetry.BoundUnobservedEnergy(7_200, 5*time.Minute)
			requireEstimate(t, f.listRows()["order-1"], 10_800, -maxEnergy, maxEnergy)
			require.Equal(t, client.SettlementEstimated, f.buildReport(client.BySite).Sites[0].Status)
		})
	}
}

// newLostStepFixture returns a fixture whose recovery has lost the hour from tradeStart on. The readings of its two sites
// are dated later by step from stepAt on.
func newLostStepFixture(t *testing.T, heldStep, step time.Duration, stepAt fleet.UnixMilli) fixture {
	f, state := newFixture(t), fleet.NewState()
	state.Calendar.Time, state.Calendar.Steps.Held = tradeStart, heldStep
	state.StartEpoch(2)
	state.LostPeriods[0].End = tradeStart.Add(time.Hour)
	inputs, readings := CopyInputs(state, f.inputs.Horizon), buildReadings(stepAt, step, false)
	inputs.Trades, inputs.Regions = f.inputs.Trades, f.inputs.Regions
	inputs.Sites = slices.Repeat([]Site{{RatedPower: 7_200}}, 2)
	f.inputs, f.readings = inputs, map[units.SiteIndex][]telemetry.Reading{0: readings, 1: readings}
	return f
}

// settleSaleAfterAHeldStep returns the energies of a sale of 10 minutes, and of one before it that no site delivered.
func settleSaleAfterAHeldStep(t *testing.T, heldStep, step time.Duration, stepAt fleet.UnixMilli) energies {
	f, start := newLostStepFixture(t, heldStep, step, stepAt), tradeStart.Add(20*time.Minute)
	const length = 2 * intervalLength
	f.inputs.Trades = []Trade{
		{Kind: KindSchedule, ID: 1, Spans: []Span{{Period: Period{start, start + length}, Power: 7_200}}},
		{Kind: KindSchedule, ID: 2, Spans: []Span{{Period: Period{start - length, start}, Power: 7_200}}},
	}
	f.editValue = func(_ units.SiteIndex, at fleet.UnixMilli, value *telemetry.MeterValue) {
		if stepAt < start {
			at = at.Add(-step)
		}
		value.Net = units.WattHours(min(max(at-start, 0), length) / 1000)
	}
	f.recordIntervals()
	rows := f.listRows()
	require.Equal(t, client.SettlementEstimated, rows["schedule-1"].Status)
	return energies{rows["schedule-1"].Metered, rows["schedule-2"].Metered}
}

func TestSaleKeepsItsEnergyAfterARestoreThatRevivesACorrectedStep(t *testing.T) {
	const step = 10 * time.Minute
	require.Equal(t, energies{1_200, 0}, settleSaleAfterAHeldStep(t, step, -step, tradeStart))
}

func TestRightTimestampsAreNotShiftedByAHeldStep(t *testing.T) {
	const step = 10 * time.Minute
	require.Equal(t, energies{1_200, 0}, settleSaleAfterAHeldStep(t, step, 0, tradeStart), "clocks that stay wrong")
	require.Equal(t, energies{1_200, 0}, settleSaleAfterAHeldStep(t, step, -step, tradeStart.Add(45*time.Minute)),
		"readings that the recovery has kept")
}

// The sites were cut off 20 minutes before the backup, so it lacks their last readings.
func TestLostStepIsFoundIfTheBackupLacksTheLastReadings(t *testing.T) {
	f := newLostStepFixture(t, 0, time.Minute, tradeStart.Add(-20*time.Minute))
	f.recordIntervals()
	require.Equal(t, client.SettlementEstimated, f.listRows()["order-1"].Status)
}

// The order ends 10 minutes before the backup. One of three sites was cut off in it, or after it.
func TestBacklogFromBeforeTheBackupIsEstimatedIfARecoveryHasLostAStep(t *testing.T) {
	order := Period{tradeStart.Add(-30 * time.Minute), tradeStart.Add(-10 * time.Minute)}
	for cutAt, expected := range map[fleet.UnixMilli]client.SettlementStatus{
		order.Start.Add(time.Minute): client.SettlementEstimated, order.End.Add(-time.Minute): client.SettlementEstimated,
		order.End.Add(5 * time.Minute): client.SettlementComplete,
	} {
		for _, step := range []time.Duration{time.Minute, -time.Minute} {
			f := newLostStepFixture(t, 0, step, tradeStart)
			f.inputs.Sites = append(f.inputs.Sites, f.inputs.Sites[0])
			f.inputs.Trades[0].Spans[0].Period, f.readings[2] = order, buildReadings(cutAt, step, false)
			f.recordIntervals()
			require.Equal(t, expected, f.listRows()["order-1"].Status, "cut at %d ms, step %v", cutAt-tradeStart, step)
		}
	}
}
