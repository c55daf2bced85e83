package round

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// runSalesTask runs the task that is due, if any.
func (r *Engine) runSalesTask(at contact.Time) {
	if task := r.StartSalesTask(r.GetView(at)); task != nil {
		task.Run(func(read func(*View)) { read(r.GetView(at)) })
		r.FinishSalesTask(task, at.Now)
	}
}

// answerSupplyCheck lets the sites that are not cut off answer the check of a waiting schedule without a delay.
func (r *Engine) answerSupplyCheck(at contact.Time, isCut func(site int) bool) {
	if r.leader == nil || len(r.leader.sales.unadmitted) == 0 || r.leader.confirmSupply(r.GetView(at)) {
		return
	}
	for site := range r.Contacts.Records {
		if !isCut(site) {
			r.Contacts.Records[site].ContactAt = at.Now + 1
		}
	}
}

func (f *testFleet) isSiteCut(site int) bool   { return f.sites[site].isCut }
func (m *energyModel) isSiteCut(site int) bool { return m.sites[site].isCut }

func newBlockSale(reference string, start time.Time, duration time.Duration, power units.Watts) fleet.Change {
	first := fleet.UnixMilli(start.UnixMilli())
	intervals := []fleet.ScheduleInterval{{Start: first, End: first.Add(duration), Power: power}}
	return fleet.Change{SetSchedule: &fleet.ScheduleRequest{Reference: reference, Intervals: intervals}}
}

func TestOneOfTwoRacingSchedulesWinsEvenAcrossLeaders(t *testing.T) {
	f := newTestFleet(t)
	submitSale := func(reference string) string {
		return f.submitChange(newBlockSale(reference, f.getTime().Wall.Add(time.Hour), time.Minute, 30*testRatedPower))
	}
	firstKey := submitSale("first")
	f.answerSupplyCheck(f.getTime(), f.isSiteCut)
	f.runSalesTask(f.getTime())
	delayed := f.Plan(f.getTime()).Commands[0]
	f.electLeader()
	secondKey, thirdKey := submitSale("second"), submitSale("third")
	f.answerSupplyCheck(f.getTime(), f.isSiteCut)
	f.runSalesTask(f.getTime())
	f.commitCommand(delayed)
	f.advanceTime(time.Second)
	require.Nil(t, f.State.Results.Find(firstKey).Refusal)
	for _, key := range []string{secondKey, thirdKey} {
		require.NotNil(t, f.State.Results.Find(key).Refusal, "the same power was sold twice")
	}
}

func TestCallVoidsAVerdictInFlight(t *testing.T) {
	f := newTestFleet(t)
	start := f.getTime().Wall.Add(time.Hour)
	call := &fleet.CallRequest{
		Start:    fleet.UnixMilli(start.UnixMilli()),
		Duration: time.Minute,
		Power:    20 * testRatedPower,
	}
	f.Submit(fleet.Change{Key: "call", PlaceCall: call})
	saleKey := f.submitChange(newBlockSale("a", start, time.Minute, 30*testRatedPower))
	f.advanceTime(time.Second)
	require.Nil(t, f.State.Results.Find("call").Refusal)
	require.NotNil(t, f.State.Results.Find(saleKey).Refusal, "the call's power was sold")
}

func TestRaiseVoidsAVerdictInFlight(t *testing.T) {
	f := newTestFleet(t)
	start := f.getTime().Wall.Add(time.Hour)
	sale, raise := newBlockSale("a", start, time.Hour, 8*testRatedPower), newRaiseChange(80, start, time.Hour)
	sale.SetSchedule.Region = raise.StartRaise.Region
	saleKey := f.submitChange(sale)
	f.answerSupplyCheck(f.getTime(), f.isSiteCut)
	task := f.StartSalesTask(f.GetView(f.getTime()))
	task.Run(func(read func(*View)) { read(f.GetView(f.getTime())) })
	require.Nil(t, task.request.Admission.Refusal)
	f.assertOutcome(raise, "")
	f.FinishSalesTask(task, f.now)
	f.advanceTime(time.Second)
	require.NotNil(t, f.State.Results.Find(saleKey).Refusal, "the raise's energy was sold")
}

func TestLossOfSitesPutsAScheduleAtRiskUntilTheyReturn(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newBlockSale("a", f.getTime().Wall.Add(time.Hour), time.Minute, 35*testRatedPower), "")
	f.setCut(10, true)
	f.advanceTime(contact.Timeout + minReservationInterval)
	require.Len(t, f.State.Schedules.Risks, 1)
	require.InEpsilon(t, 5*testRatedPower.KW(), f.State.Schedules.Risks[0].Shortfall.KW(), 0.01)
	f.setCut(10, false)
	f.advanceTime(2 * minReservationInterval)
	require.Empty(t, f.State.Schedules.Risks)
}

// Every plan works against the sale, and a contingency could take all of the capacity.
func TestPlansAndContingencyYieldToSoldEnergy(t *testing.T) {
	for name, test := range map[string]struct {
		sign    units.Watts
		isOrder bool
	}{"discharge": {1, false}, "charge": {-1, false}, "order": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := modelFleet{siteCounts: []int{5, 5}, capacitySigma: 1, minCharge: 0.6, maxCharge: 0.9}
			m := newEnergyModel(shape, rand.New(rand.NewPCG(1, 1)))
			start, power := m.getTime().Wall.Add(3*time.Hour), test.sign*m.sumPower((*modelSite).getRatedPower)*8/10
			sale := newBlockSale("a", start, 90*time.Minute, power)
			if interval := sale.SetSchedule.Intervals[0]; test.isOrder {
				sale = fleet.Change{
					PlaceOrder: &fleet.OrderRequest{Start: interval.Start, Duration: 90 * time.Minute, Power: power},
				}
			}
			m.submitChange(sale)
			m.runFor(10 * time.Second)
			contingency := &escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: m.State.Ledger.ShareCapacity}
			m.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Contingency: contingency}})
			plans := make([]SitePlan, len(m.sites))
			for index := range plans {
				end := fleet.UnixMilli(start.Add(24 * time.Hour).UnixMilli())
				plans[index].Steps = []Step{
					{End: end, Plan: commercial.SavedPlan{Setpoint: test.sign * m.sites[index].RatedPower}},
				}
			}
			m.SetSitePlans(1, plans)
			for m.getTime().Wall.Before(start) {
				m.runStep()
			}
			for minute := range 89 {
				m.runFor(time.Minute)
				require.InEpsilon(t, power.KW(), m.sumPower((*modelSite).getPower).KW(), 0.01,
					"sold power in minute %d", minute)
			}
			require.Equal(t, *contingency, m.State.Ledger.Policy.Contingency)
		})
	}
}
