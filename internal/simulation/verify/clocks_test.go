package verify

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// skewedMachine is a machine whose clock has an offset and a constant drift, behind an asymmetric link.
type skewedMachine struct {
	id                       string
	offset, uplink, downlink time.Duration
	drift                    float64
}

// The asymmetry makes the first machine's records appear 10 ms late, and the second machine's 10 ms early.
var skewedMachines = []skewedMachine{
	{id: "late", offset: 400 * time.Hour, uplink: 21 * time.Millisecond, downlink: time.Millisecond, drift: 400e-6},
	{id: "early", offset: -50 * time.Minute, uplink: time.Millisecond, downlink: 21 * time.Millisecond, drift: -400e-6},
}

func (m skewedMachine) readClock(t units.Instant) units.Instant {
	return t.Add(m.offset) + units.Instant(math.Round(m.drift*float64(t-runStart)))
}

// checkOnSkewedClocks checks the history as if the sites had recorded it on skewedMachines, alternately.
func (f *scriptedFleet) checkOnSkewedClocks(t *testing.T) *Report {
	t.Helper()
	checker := &Checker{}
	for _, machine := range skewedMachines {
		probes := &probeRecorder{checker: checker, clockID: machine.id}
		for now := getInstant(-2); now < f.now; now = now.Add(history.ProbeInterval) {
			probes.Append(history.Record{Time: machine.readClock(now.Add(machine.downlink)), Probe: &history.Probe{
				SentAt: machine.readClock(now.Add(-machine.uplink)), ReferenceClock: "reference", ReferenceTime: now,
			}})
		}
	}
	require.NoError(t, checker.fitClocks())
	machines, files := map[string]skewedMachine{}, map[string]*fileRecorder{}
	for index, s := range f.sites {
		machines[s.id] = skewedMachines[index%len(skewedMachines)]
	}
	for _, record := range f.records {
		machine, exists := machines[record.Site]
		if !exists || record.Member != nil || record.Stored != nil {
			machine = skewedMachine{id: "reference"}
		}
		record.Time = machine.readClock(record.Time)
		if record.Battery != nil {
			record.Battery = new(*record.Battery)
			record.Battery.Until = machine.readClock(record.Battery.Until)
			record.Battery.DrainW /= 1 + machine.drift
			record.Battery.IdleDrainW /= 1 + machine.drift
			record.Battery.Power = units.Watts(float64(record.Battery.Power) / (1 + machine.drift))
		}
		if record.Fault != nil {
			// Scripts undo a fault at the instant of their last action, which no inexact clock can order.
			// Its effect lasts one more tick.
			record.Fault = new(*record.Fault)
			record.Fault.UndoAt = record.Fault.UndoAt.Add(tickInterval)
			record.Fault.End = record.Fault.End.Add(tickInterval)
		}
		if files[machine.id] == nil {
			files[machine.id] = newFileRecorder(checker)
			files[machine.id].Append(history.Record{Header: &history.Header{Clock: machine.id}})
		}
		files[machine.id].Append(record)
	}
	report, err := checker.Check()
	require.NoError(t, err)
	return report
}

func TestShareTransferWithinClockError(t *testing.T) {
	// The raise is on the late clock and the lowering on the early one, so each lowering appears 20 ms too soon.
	for _, testCase := range []struct {
		loweringDelay                      time.Duration
		expectsViolation, expectsUndecided bool
	}{
		{50 * time.Millisecond, false, false},
		{time.Millisecond, false, true},
		{-5 * time.Millisecond, true, true},
	} {
		t.Run(fmt.Sprint(testCase.loweringDelay), func(t *testing.T) {
			f := newScriptedFleet(testRegionSize)
			removeContingency(f)
			f.setShares(f.sites[:1], commitmentPerSite+kWh)
			raisedAt := f.now
			f.setShares(f.sites[1:2], commitmentPerSite-kWh)
			f.records[len(f.records)-1].Time = raisedAt.Add(testCase.loweringDelay)
			f.finishRun()

			report := f.checkOnSkewedClocks(t)
			require.Equal(t, testCase.expectsViolation, len(report.Violations) > 0, report.Violations)
			require.Equal(t, testCase.expectsUndecided, report.Clocks.UndecidedCount > 0)
			require.Equal(t, testCase.expectsUndecided, report.Clocks.MinProvenReserveMWh < f.run.Commitment.MWh())
			require.InDelta(t, 400, report.Clocks.MaxDriftPPM, 1)
		})
	}
}

func TestErrorBoundHoldsAcrossCutWithVaryingDrift(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDelay := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(5*time.Millisecond)) }
		periodSeconds, phase := 10+200*random.Float64(), 2*math.Pi*random.Float64()
		readClock := func(t units.Instant) units.Instant {
			amplitude := 0.99 * maxClockDrift * periodSeconds / (2 * math.Pi) * float64(time.Second)
			return t.Add(
				time.Hour + time.Duration(amplitude*math.Sin(phase+2*math.Pi*t.Sub(runStart).Seconds()/periodSeconds)),
			)
		}
		run, cut := interval{
			getInstant(0),
			getInstant(120),
		}, interval{
			getInstant(float64(seed % 100)),
			getInstant(float64(seed%100 + 60)),
		}
		var clock machineClock
		for now := run.start; now < run.end; now = now.Add(history.ProbeInterval) {
			if !cut.contains(interval{now, now}) {
				clock.addProbe(
					readClock(now.Add(drawDelay())),
					&history.Probe{SentAt: readClock(now.Add(-drawDelay())), ReferenceTime: now},
				)
			}
		}
		require.NoError(t, clock.fitProbes())
		var largestError time.Duration
		for now := run.start; now <= run.end; now = now.Add(50 * time.Millisecond) {
			largestError = max(largestError, clock.convertTime(readClock(now)).Sub(now).Abs())
		}
		require.LessOrEqual(t, largestError, clock.computeErrorBound(run), "seed %d", seed)
		require.Less(t, clock.computeErrorBound(run), 70*time.Millisecond, "seed %d", seed)
	}
}

func TestClockWithoutSitesMattersOnlyAtItsFaults(t *testing.T) {
	clock := &machineClock{faultSpans: intervalSet{{getInstant(280), getInstant(290)}}}
	clock.addProbe(getInstant(300), &history.Probe{SentAt: getInstant(300), ReferenceTime: getInstant(300)})
	require.NoError(t, clock.fitProbes())
	a := analysis{run: &history.Run{Start: runStart, SettledAt: getInstant(300)}, report: &Report{}}
	a.indexClocks(map[string]*machineClock{"replacement": clock})
	require.InDelta(t, 10, a.report.Clocks.MaxErrorMS, 0.1)
}

func TestSteppedMonotonicClockIsRefused(t *testing.T) {
	var clock machineClock
	clock.addProbe(getInstant(0.001), &history.Probe{SentAt: getInstant(0), ReferenceTime: getInstant(0)})
	clock.addProbe(getInstant(1.001), &history.Probe{SentAt: getInstant(1), ReferenceTime: getInstant(1.003)})
	require.ErrorContains(t, clock.fitProbes(), "drift above 500 ppm")
}

func TestMarkedFaults(t *testing.T) {
	markKill := func(f *scriptedFleet, phases ...history.Phase) {
		for _, phase := range phases {
			f.advanceTick()
			f.addRecord(
				history.Record{
					Mark: &history.Mark{
						Phase: phase,
						Fault: &history.Fault{Action: history.KillReplica, Nodes: []int{0, 1}},
					},
				},
			)
		}
	}
	saveAfterMarks := func(markCount int) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			f.run.EventCount = 1
			markKill(f, history.Phases[:markCount]...)
			s.requestReserve(history.Saved, 210*kWh)
			markKill(f, history.Phases[markCount:]...)
		}
	}
	runCases(t, []historyCase{
		{"saved during the injection", "", saveAfterMarks(1)},
		{"saved during the fault", "P3: without a majority", saveAfterMarks(2)},
		{"saved during the removal", "", saveAfterMarks(3)},
		{"event without marks", "event: has 0 of", func(f *scriptedFleet, _ *scriptedSite) { f.run.EventCount = 1 }},
	})

	f := newScriptedFleet(testRegionSize)
	markKill(f, history.Phases[:3]...)
	_, err := f.checkHistory()
	require.ErrorContains(t, err, "actual marks [start applied undo]")
}
