package verify

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// saleScript sells 3.6 MW from 5 s to 35 s, which is 30 kWh. A signal adds 1.8 MW from 10 s to 30 s, which is 10 kWh.
type saleScript struct {
	// alarm is the only active alarm.
	alarm history.Alarm
	// isDisplaced puts an order of the same power in place of the sale from 15 s to 25 s.
	isDisplaced bool
	trades      []history.SettledTrade
}

func (s saleScript) run(f *scriptedFleet, _ *scriptedSite) {
	const power = 3600 * units.Kilowatt
	f.sendRequest(history.Saved, history.Request{Schedule: &history.Schedule{
		ID: 7, Start: getInstant(5), Interval: 30 * time.Second, Powers: []units.Watts{power},
	}})
	f.holdPower(5, 0, 0)
	f.holdPower(9.9, 0, power)
	signal := &history.Order{Power: power / 2, Duration: 20 * time.Second}
	if s.isDisplaced {
		f.placeOrder(history.Order{Power: power, Start: getInstant(15), Duration: 10 * time.Second})
	}
	f.sendRequest(history.Saved, history.Request{Signal: signal})
	f.holdPower(30, power/2, power)
	f.holdPower(35, 0, power)
	f.holdPower(40, 0, 0)
	f.addRecord(history.Record{Alarms: &history.Alarms{Active: []history.Alarm{s.alarm}}})
	f.addRecord(history.Record{Settlement: &history.Settlement{MeteredUntil: f.now, Trades: s.trades}})
}

func listTrades(scheduleEnergy, signalEnergy units.WattHours) []history.SettledTrade {
	return []history.SettledTrade{
		{Name: "schedule-7", Metered: scheduleEnergy},
		{Name: "signal", Metered: signalEnergy},
	}
}

func TestSettlement(t *testing.T) {
	incomplete := listTrades(30*kWh, 10*kWh)
	incomplete[0].IsIncomplete = true
	estimate := func(energy, uncertainty units.WattHours, hasStop bool) func(*scriptedFleet, *scriptedSite) {
		script := saleScript{trades: listTrades(energy, 10*kWh)}
		script.trades[0].Uncertainty = uncertainty
		return func(f *scriptedFleet, s *scriptedSite) {
			script.run(f, s)
			if hasStop {
				f.startFault(history.Fault{Action: history.PauseSites}, s)()
			}
		}
	}
	runCases(t, []historyCase{
		{"estimate within its bound", "", estimate(36*kWh, 6*kWh, true)},
		{"estimate beyond its bound", "settlement: the trades are", estimate(36*kWh, 2*kWh, true)},
		{"estimate without a fault", "settlement: is estimated", estimate(30*kWh, kWh, false)},
		{"exact", "", saleScript{trades: listTrades(30*kWh, 10*kWh)}.run},
		{"energy counted twice", "settlement: the trades are", saleScript{trades: listTrades(30*kWh, 13*kWh)}.run},
		{"trade left out", "settlement: the trades are", saleScript{trades: listTrades(30*kWh, 10*kWh)[:1]}.run},
		{"signal credited to the sale", "settlement: is settled at", saleScript{trades: listTrades(33*kWh, 7*kWh)}.run},
		{"incomplete without a fault", "settlement: is incomplete", saleScript{trades: incomplete}.run},
	})
}

func TestRangesContainTheEnergyOfTheBatteries(t *testing.T) {
	runSale := func(low, metered, high units.WattHours, isIncomplete bool) func(*scriptedFleet, *scriptedSite) {
		trades := listTrades(metered, 10*kWh)
		trades[0].Range, trades[1].Range = &history.EnergyRange{
			Low:  low,
			High: high,
		}, &history.EnergyRange{
			Low:  10 * kWh,
			High: 10 * kWh,
		}
		trades[0].Uncertainty, trades[0].IsIncomplete = 20*kWh, isIncomplete
		return func(f *scriptedFleet, s *scriptedSite) {
			saleScript{trades: trades}.run(f, s)
			f.startFault(history.Fault{Action: history.PauseSites}, s)()
		}
	}
	runCases(t, []historyCase{
		{"contained", "", runSale(29*kWh, 36*kWh, 37*kWh, false)},
		{"too high", "settlement: the ranges", runSale(35*kWh, 36*kWh, 56*kWh, false)},
		{"too low while incomplete", "settlement: the ranges", runSale(0, 20*kWh, 25*kWh, true)},
		{"estimate outside", "settlement: outside its range", runSale(29*kWh, 36*kWh, 31*kWh, false)},
	})
}

func TestAlarmOnADisplacedSale(t *testing.T) {
	trades := append(listTrades(20*kWh, 10*kWh), history.SettledTrade{Name: "order-1", Metered: 10 * kWh})
	runWithAlarm := func(name string, subjectIDs ...string) func(*scriptedFleet, *scriptedSite) {
		return saleScript{history.Alarm{Name: name, SubjectIDs: subjectIDs}, true, trades}.run
	}
	runCases(t, []historyCase{
		{"named", "", runWithAlarm("schedule_displaced", "6", "7")},
		{"no alarm", "sale: no alarm named", runWithAlarm("")},
		{"another sale named", "sale: no alarm named", runWithAlarm("schedule_displaced", "70")},
		{"an award named", "sale: no alarm named", runWithAlarm("award_at_risk", "7")},
	})
}

func TestSettlementIsCheckedAfterAClockStep(t *testing.T) {
	for _, nodes := range [][]int{nil, {0}, {0, 1, 2}} {
		for energy, expected := range map[units.WattHours]bool{30 * kWh: false, 60 * kWh: true} {
			f := newScriptedFleet(testRegionSize)
			saleScript{trades: listTrades(energy, 10*kWh)}.run(f, nil)
			f.startFault(history.Fault{Action: history.StepClock, Offset: time.Second, Nodes: nodes})()
			require.Equal(t, expected, hasSettlementViolation(t, f), "%d Wh, step of nodes %v", energy, nodes)
		}
	}
}

func TestRestartOnASteppedClockLeavesTheSettlementUnchecked(t *testing.T) {
	f := newScriptedFleet(testRegionSize)
	saleScript{trades: listTrades(60*kWh, 10*kWh)}.run(f, nil)
	f.startFault(history.Fault{Action: history.StepClock, Offset: time.Second, Nodes: []int{0, 1, 2}})()
	f.startFault(history.Fault{Action: history.KillReplica, Nodes: []int{0, 1}})()
	report, err := f.checkHistory()
	require.NoError(t, err)
	require.Contains(t, report.Settlement.Unchecked, "its clocks were stepped")
	require.False(t, hasSettlementViolation(t, f))
}

// The sale of 30 kWh gets 570 Wh of the signal's energy.
func TestSaleThatIsSettledTwoPercentOffIsReported(t *testing.T) {
	f := newScriptedFleet(testRegionSize)
	saleScript{trades: listTrades(30*kWh+570, 10*kWh-570)}.run(f, nil)
	require.True(t, hasSettlementViolation(t, f))
}

func hasSettlementViolation(t *testing.T, f *scriptedFleet) bool {
	report, err := f.checkHistory()
	require.NoError(t, err)
	return slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Promise == Settlement })
}
