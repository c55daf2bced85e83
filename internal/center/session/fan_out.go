package session

import (
	"math"
	"sync"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// lossBudget is the part of the tolerance that lost steps may use on average.
	lossBudget = 0.3
	// A step above tolerance/largeStepDivisor counts for more than its power, because few such losses exceed the
	// tolerance. A step above maxStepTolerances times the tolerance is no worse than one of that size.
	largeStepDivisor  = 8
	maxStepTolerances = 2
	maxCopyCount      = 6
)

// ClassesPerDoubling is the resolution of a StepClass.
const ClassesPerDoubling = 4

// StepClass is the logarithm of the size of a step. It is 0 without a step.
type StepClass uint8

func classifyStep(step units.Watts) StepClass {
	const bitsPerDoubling = 1 << 23 // The bits of a float32 approximate its logarithm.
	return StepClass((math.Float32bits(float32(step)+1) - math.Float32bits(1)) / (bitsPerDoubling / ClassesPerDoubling))
}

// measureStep returns the power by which a site errs if it misses the envelope next. A change that is timed ahead
// counts like a present one. Two envelopes may have different origins, so it compares the sums of their changes.
func measureStep(previous, next *lease.Envelope) units.Watts {
	return max((next.Setpoint - previous.Setpoint).Abs(), (sumChanges(next) - sumChanges(previous)).Abs())
}

func sumChanges(envelope *lease.Envelope) (sum units.Watts) {
	power := envelope.Setpoint
	for _, change := range envelope.Changes {
		sum, power = sum+(change.Power-power).Abs(), change.Power
	}
	return sum
}

// stepGroup holds the steps of one class.
type stepGroup struct {
	count, copyCount int
	stepSum          float64
	// risk is the expected cost of the loss of one step, as a fraction of the tolerance.
	risk float64
}

// fanOut holds the steps that one log entry makes at a node's sites. See journal/gateway-packets.md.
type fanOut struct {
	power, ratedPower units.Watts
	groups            [math.MaxUint8 + 1]stepGroup
	// classes lists those whose group is not empty.
	classes []StepClass
	steps   []sessionStep
}

type sessionStep struct {
	session *Session
	class   StepClass
}

var fanOutPool = sync.Pool{New: func() any { return new(fanOut) }}

// SendEnvelopes sends those of sites that are connected the committed envelope that getEnvelope returns.
// It does not wait for the writes. An envelope replaces an older unsent one.
func (t *Table) SendEnvelopes(sites []units.SiteIndex, getEnvelope func(units.SiteIndex) (lease.Envelope, bool)) {
	f := fanOutPool.Get().(*fanOut)
	defer fanOutPool.Put(f)
	defer f.clearSteps()
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, site := range sites {
		if session := t.primaries.getSession(site); session != nil {
			if envelope, exists := getEnvelope(site); exists {
				f.addStep(session, session.storeEnvelope(&envelope), &envelope)
			}
		}
	}
	if len(f.steps) == 0 {
		return
	}
	f.planCopies(t.loss.selectMedian())
	for _, step := range f.steps {
		step.session.releaseEnvelope(step.class, f.groups[step.class].copyCount)
	}
	t.config.FlushOutput()
}

// addStep notes that envelope changes the setpoint of session by the magnitude step.
func (f *fanOut) addStep(session *Session, step units.Watts, envelope *lease.Envelope) {
	class := classifyStep(step)
	group := &f.groups[class]
	if group.count == 0 {
		f.classes = append(f.classes, class)
	}
	group.count++
	group.stepSum += float64(step)
	f.power += envelope.Setpoint
	f.ratedPower += envelope.Power.Max
	f.steps = append(f.steps, sessionStep{session, class})
}

// planCopies adds a copy where it lowers the risk most, until the risk of all steps is within lossBudget.
func (f *fanOut) planCopies(loss lossSums) {
	tolerance := float64(dispatch.ComputeTolerance(f.power, f.ratedPower))
	for _, class := range f.classes {
		group := &f.groups[class]
		size := min(group.stepSum/float64(group.count)/tolerance, maxStepTolerances)
		group.risk = loss.getLoss() * size * (1 + largeStepDivisor*size*largeStepDivisor*size)
	}
	for {
		var worst *stepGroup
		totalRisk := 0.0
		for _, class := range f.classes {
			if group := &f.groups[class]; group.copyCount < maxCopyCount {
				totalRisk += group.risk * float64(group.count)
				if worst == nil || group.risk > worst.risk {
					worst = group
				}
			}
		}
		if totalRisk <= lossBudget {
			return
		}
		worst.copyCount++
		worst.risk *= loss.getLossAfterLoss()
	}
}

func (f *fanOut) clearSteps() {
	for _, class := range f.classes {
		f.groups[class] = stepGroup{}
	}
	clear(f.steps)
	f.power, f.ratedPower, f.classes, f.steps = 0, 0, f.classes[:0], f.steps[:0]
}
