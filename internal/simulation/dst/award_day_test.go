package dst

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/scenario"
)

const (
	regulationAward     = "regulation"
	awardSampleInterval = 100 * time.Millisecond
)

var (
	awardSignalPath = flag.String("award-signal", "../../../examples/signal.csv", "signal file of the tests of awards")
	awardTime       = flag.Duration("award-time", 30*time.Minute, "time for which those tests hold an award")
	awardOffset     = flag.Duration("award-offset", 0, "time in the signal file from which they start")
)

// awardRun is a fleet with tariffs, plans and inverters that take 1 s, of which one scope holds an award.
type awardRun struct {
	*marketRun
	start  fleet.UnixMilli
	power  units.Watts
	values []float64
	// calendarError is that of the newest leader.
	calendarError fleet.UnixMilli
}

// getTime returns the calendar time, to which bases and schedules refer.
func (r *awardRun) getTime() fleet.UnixMilli {
	if leader := r.findLeader(); leader != nil {
		calendarTime := leader.control.Contacts.GetFleetTime(leader.ReadClocks())
		r.calendarError = fleet.UnixMilli(calendarTime.UnixMilli()) - r.marketRun.getTime()
	}
	return r.marketRun.getTime() + r.calendarError
}

// startAwardRun sells a fifth of the rated power of region in both directions, and runs until that award starts.
func startAwardRun(t *testing.T, s *simulation, region string, hasAward bool) *awardRun {
	t.Helper()
	s.responseDelay, s.faultsEnd = time.Second, units.Instant(48*time.Hour)
	r := &awardRun{marketRun: startMarketRun(s)}
	var err error
	r.values, err = scenario.ReadSignalFile(*awardSignalPath)
	require.NoError(t, err)
	for _, h := range r.sites {
		if region == "" || h.definition.Region == region {
			r.power += h.definition.RatedPower / 5
		}
	}
	r.start = r.getTime().Add(10 * time.Second)
	r.start += fleet.AwardPeriod - r.start%fleet.AwardPeriod
	if hasAward {
		r.submitChange(fleet.Change{SetAward: &fleet.AwardRequest{
			Name:     regulationAward,
			Region:   region,
			Duration: 30 * time.Minute,
			Intervals: []fleet.AwardInterval{
				{Start: r.start, End: r.start.Add(*awardTime), Up: r.power, Down: r.power},
			},
		}})
		r.runFor(5 * time.Second)
		require.Nil(t, r.requests[len(r.requests)-1].result.Refusal)
	}
	r.runFor((r.start - r.getTime()).GetOffset())
	return r
}

// sendValue sends the row of the signal file that is due, and returns its power.
func (r *awardRun) sendValue() units.Watts {
	index := int(((r.getTime() - r.start).GetOffset() + *awardOffset + awardValueInterval/2) / awardValueInterval)
	value := units.Watts(r.values[index%len(r.values)] * float64(r.power))
	r.sendAwardValue(regulationAward, value)
	return value
}

// sellAllOffered sells all that fits in the quarter hour from start. A negative power buys.
func (r *awardRun) sellAllOffered(start fleet.UnixMilli, power units.Watts, attemptCount int) {
	r.submitChange(fleet.Change{SetSchedule: &fleet.ScheduleRequest{
		Reference: fmt.Sprint(len(r.requests)),
		Intervals: []fleet.ScheduleInterval{{Start: start, End: start.Add(loadStep), Power: power}},
	}})
	sent := r.requests[len(r.requests)-1]
	r.scheduleAfter(nil, 2*time.Second, func() {
		if result := sent.result; result != nil && result.Refusal != nil && result.Refusal.Fit != nil &&
			attemptCount > 1 {
			r.sellAllOffered(start, result.Refusal.Fit.Power*995/1000, attemptCount-1)
		}
	})
}

// scheduleHour schedules the trader, a cut of 30% of the rated power, and a crash of the leader.
func (r *awardRun) scheduleHour() {
	for quarter := range 4 {
		offset, power := time.Duration(quarter)*loadStep, 5*r.power*units.Watts(1-(quarter+1)/2%2*2)
		start := r.getTime().Add(offset + time.Minute)
		r.scheduleAfter(nil, offset, func() { r.sellAllOffered(start, power, 3) })
	}
	r.scheduleAfter(nil, 5*time.Minute, func() {
		cut, cutPower := &deliveryRun{simulation: r.simulation}, units.Watts(0)
		for _, index := range r.random.Perm(len(r.sites)) {
			if h := r.sites[index]; cutPower+h.definition.RatedPower <= r.power*3/2 {
				cut.affected, cutPower = append(cut.affected, h), cutPower+h.definition.RatedPower
			}
		}
		cut.cutAffectedSites(2*time.Minute, 2*time.Minute)
	})
	r.scheduleAfter(nil, 20*time.Minute, func() {
		for _, v := range r.voters {
			if v.node == r.findLeader() {
				(&deliveryRun{simulation: r.simulation}).stopVoters([]*voter{v}, false)
			}
		}
	})
}

// measurePrecision follows the signal for duration, and returns the precision of the batteries' true power.
func (r *awardRun) measurePrecision(duration time.Duration) (precision float64, soldEnergy units.WattHours) {
	type sample struct {
		at           fleet.UnixMilli
		value, power units.Watts
	}
	var samples []sample
	for range duration / awardValueInterval {
		value := r.sendValue()
		for range awardValueInterval / awardSampleInterval {
			r.runFor(awardSampleInterval / 2)
			next := sample{at: r.getTime(), value: value}
			for _, h := range r.sites {
				next.power += h.battery.ComputeState().Power
			}
			samples = append(samples, next)
			r.runFor(awardSampleInterval / 2)
		}
	}
	state := r.findLeader().control.State
	award, curtailed := state.Awards.FindByName(regulationAward), units.Watts(0)
	curtailments := award.Curtailments
	var errorSum, signalSum, soldSum units.Watts
	for _, next := range samples {
		for ; len(curtailments) > 0 && curtailments[0].At <= next.at; curtailments = curtailments[1:] {
			curtailed = curtailments[0].Power
		}
		base, sold := award.GetBase(next.at), r.sumSoldPower(next.at)
		errorSum += (next.power - next.value - base.Plans - base.Restoration - sold + curtailed).Abs()
		signalSum, soldSum = signalSum+next.value.Abs(), soldSum+sold.Abs()
	}
	return 1 - float64(errorSum)/float64(signalSum), soldSum.For(awardSampleInterval)
}

func (r *awardRun) sumSoldPower(at fleet.UnixMilli) (power units.Watts) {
	book := &r.findLeader().control.State.Schedules
	for _, schedules := range [][]fleet.Schedule{book.Open, book.Closed} {
		for index := range schedules {
			if interval := schedules[index].Intervals[0]; interval.Start <= at && at < interval.End {
				power += interval.Power
			}
		}
	}
	return power
}

func TestAwardKeepsItsPrecisionBesideATraderAndFaults(t *testing.T) {
	t.Parallel()
	_, err := runScript(Day, *firstSeed, nil, func(s *simulation) {
		r := startAwardRun(t, s, "", true)
		for elapsed := time.Duration(0); elapsed < *awardTime; elapsed += time.Hour {
			r.scheduleHour()
			start, length := r.start.Add(elapsed), min(time.Hour, *awardTime-elapsed)
			precision, soldEnergy := r.measurePrecision(length)
			var sum fleet.AwardRecord
			for _, record := range r.findLeader().control.State.Awards.FindByName(regulationAward).Records {
				if start <= record.Start && record.Start < start.Add(length) {
					sum.Add(record)
				}
			}
			held := fleet.IntegratePower(2*r.power, sum.Observed)
			available := float64(sum.AvailableUp+sum.AvailableDown) / float64(held)
			low, high := sum.GetPrecisionRange()
			t.Logf("the report's range is %.4f to %.4f", low, high)
			if precision < low || precision > high {
				t.Errorf("from %v: expected a range that contains the precision %.4f", elapsed, precision)
			}
			t.Logf(
				"from %v: precision %.4f, reported %.4f, available %.3f; traded %.2f and curtailed %.2f of the award",
				*awardOffset+elapsed,
				precision,
				sum.GetPrecision(),
				available,
				soldEnergy.KWh()/r.power.For(length).KWh(),
				sum.Curtailed.GetEnergy().KWh()/r.power.For(length).KWh(),
			)
			if precision < 0.95 || math.Abs(precision-sum.GetPrecision()) > 0.005 || soldEnergy == 0 {
				t.Errorf("from %v: expected a sale, a precision of at least 0.95, and a report within 0.005", elapsed)
			}
		}
	})
	require.NoError(t, err)
}
