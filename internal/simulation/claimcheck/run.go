package claimcheck

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// forecastDelay is the time from a request until the run reads the forecasts.
	forecastDelay = 20 * time.Second
	// minSaleDivisor is the ratio of a scope's rated power to the least power that is sold.
	minSaleDivisor = 100
	// offeredPrefix starts the reference of a sale whose power the center has just offered.
	offeredPrefix = "offered-"
	// resubmittedSuffix ends the reference of a schedule at the percentage that its refusal stated.
	resubmittedSuffix = "-fit"
)

// siteSample is the true state of a site in one step. chargeWh is that at the step's end.
type siteSample struct {
	power     units.Watts
	equipment lease.PowerRange
	// peakSafePower is the lowest power under the demand limit of the site's plan, even if that is suspended.
	peakSafePower         units.Watts
	chargeWh, restLevelWh float64
	floors                lease.Floors
}

// sample is one step: the batteries' true state, and what the API would show.
type sample struct {
	sites       []siteSample
	regionPower []units.Watts
	claims      []position.Claim
	risks       []fleet.ScheduleRisk
}

// request is a submitted change. result is nil until it is answered.
type request struct {
	step   int
	change fleet.Change
	result *fleet.Result
	// The remaining fields are the forecasts of the answer, for an order and for a raise.
	estimate      *capability.OrderEstimate
	raiseForecast round.RaiseForecast
}

func (r *request) isAccepted() bool { return r.result != nil && r.result.Refusal == nil }

// callForecasts is what the center forecast for the open calls at step.
type callForecasts struct {
	step   int
	byCall map[fleet.CallID]round.CallForecast
}

// run is the record of one execution of a workload.
type run struct {
	*workload
	model     *model
	requests  []*request
	samples   []sample
	forecasts []callForecasts
}

// executeActions runs the fleet of w until the step end. actions ascend by step.
func executeActions(w *workload, actions []action, end int) *run {
	r := &run{workload: w, samples: make([]sample, 0, end)}
	r.model = newModel(w.sites, r.recordResult)
	for step := range end {
		r.model.startStep()
		if len(actions) > 0 && actions[0].step == step {
			r.model.runRounds() // An offer and its admission then see the same shares.
		}
		for ; len(actions) > 0 && actions[0].step == step; actions = actions[1:] {
			r.submitChange(actions[0].buildChange(r.model))
		}
		r.model.runRounds()
		r.recordForecasts()
		r.recordSample()
	}
	return r
}

func (r *run) submitChange(change fleet.Change) {
	if reflect.ValueOf(change).IsZero() {
		return
	}
	change.Key = strconv.Itoa(len(r.requests))
	r.requests = append(r.requests, &request{step: r.model.step, change: change})
	if schedule := change.SetSchedule; schedule != nil {
		change.SetSchedule = scaleSchedule(schedule, 1) // The state takes ownership of the intervals.
	}
	r.model.engine.Submit(change)
}

func scaleSchedule(schedule *fleet.ScheduleRequest, factor float64) *fleet.ScheduleRequest {
	scaled := *schedule
	scaled.Intervals = slices.Clone(schedule.Intervals)
	for index, interval := range scaled.Intervals {
		scaled.Intervals[index].Power = units.Watts(factor * float64(interval.Power))
	}
	return &scaled
}

func (r *run) recordResult(result *fleet.Result) {
	index, err := strconv.Atoi(result.Key)
	if err != nil {
		return
	}
	answered := r.requests[index]
	answered.result = new(*result)
	schedule, refusal := answered.change.SetSchedule, result.Refusal
	if schedule != nil && refusal != nil && refusal.Fit != nil && refusal.Fit.Percent >= 5 &&
		!isPromisedToFit(schedule) {
		schedule = scaleSchedule(schedule, 0.995*refusal.Fit.Percent/100)
		schedule.Reference += resubmittedSuffix
		r.submitChange(fleet.Change{SetSchedule: schedule})
	}
}

// isPromisedToFit reports whether an offer or a refusal has stated that schedule fits.
func isPromisedToFit(schedule *fleet.ScheduleRequest) bool {
	return strings.HasPrefix(schedule.Reference, offeredPrefix) ||
		strings.HasSuffix(schedule.Reference, resubmittedSuffix)
}

func (r *run) recordForecasts() {
	step, state := r.model.step, r.model.engine.State
	for _, submitted := range slices.Backward(r.requests) {
		if submitted.step < step-countSteps(forecastDelay) {
			return
		}
		switch change := &submitted.change; {
		case !submitted.isAccepted():
		case submitted.step == step-countSteps(forecastDelay):
			r.forecasts = append(r.forecasts, callForecasts{step, r.model.getView().ForecastCalls()})
		case convertToStep(submitted.result.Time) != step:
		case change.PlaceOrder != nil:
			if estimate, exists := r.model.readCapability().EstimateOrder(submitted.result.Order); exists {
				submitted.estimate = &estimate
			}
		case change.StartRaise != nil:
			submitted.raiseForecast = r.model.getView().ForecastRaise(state.Raises.Find(submitted.result.Raise))
		}
	}
}

func (r *run) recordSample() {
	state := r.model.engine.State
	recorded := sample{
		claims: state.ListActiveClaims(convertToTime(r.model.step).Add(stepLength / 2)),
		risks:  slices.Clone(state.Schedules.Risks), regionPower: make([]units.Watts, r.regionCount),
		sites: r.model.finishStep(),
	}
	for index := range recorded.sites {
		recorded.regionPower[r.sites[index].region] += recorded.sites[index].power
	}
	r.samples = append(r.samples, recorded)
}

// hasRequest reports whether an accepted request from the step first to before the step end satisfies matches.
func (r *run) hasRequest(first, end int, matches func(*fleet.Change) bool) bool {
	return slices.ContainsFunc(r.requests, func(submitted *request) bool {
		return submitted.isAccepted() && first <= submitted.step && submitted.step < end && matches(&submitted.change)
	})
}

// listAccepted returns the accepted requests after the setup.
func (r *run) listAccepted() []*request {
	return slices.DeleteFunc(slices.Clone(r.requests), func(submitted *request) bool {
		return !submitted.isAccepted() || submitted.step < setupStepCount
	})
}

func (s *sample) sumPower() (power units.Watts) {
	for _, regionPower := range s.regionPower {
		power += regionPower
	}
	return power
}
