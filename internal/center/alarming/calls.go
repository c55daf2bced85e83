package alarming

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/round"
)

const (
	// missedCallAlarmTime is the time after its newest metering for which a call's shortfall is an alarm.
	missedCallAlarmTime = time.Hour
	// A shortfall of at most minMissedTime of a call's power, plus 1/missedEnergyDivisor of its energy, raises no
	// alarm.
	minMissedTime       = 500 * time.Millisecond
	missedEnergyDivisor = 100
)

// findShortCalls returns the open standby calls that are expected to miss their energy.
func findShortCalls(view *round.View) (subjects []subjectMessage) {
	forecasts := view.ForecastCalls()
	for _, call := range view.State.Calls.ListOpen() {
		if message := presenter.DescribeForecast(&call, forecasts[call.ID]); message != "" {
			subjects = append(subjects, subjectMessage{call.ID, message})
		}
	}
	return subjects
}

// describeOverdueRefill returns "" unless the commitment has missed a deadline after a standby call.
func describeOverdueRefill(view *round.View) string {
	refill := presenter.ConvertRefill(view.State)
	if refill == nil || refill.Deadline.IsZero() || view.Time.Before(refill.Deadline) {
		return ""
	}
	return fmt.Sprintf("%.3f kWh of the commitment were due to be refilled by %s",
		refill.Due.KWh(), refill.Deadline.Format(time.RFC3339))
}

// findMissedCalls returns the calls that the meters have recently shown to have ended short of their energy.
func findMissedCalls(view *round.View) (subjects []subjectMessage) {
	for index := range view.State.Calls {
		call := &view.State.Calls[index]
		if call.Metering.Count == 0 || view.Time.Sub(call.Metering.GetLoweringTime().Time()) > missedCallAlarmTime {
			continue
		}
		shortfall := call.GetFinalShortfall()
		if shortfall <= call.Power.For(minMissedTime)+call.GetEnergy()/missedEnergyDivisor {
			continue
		}
		message := fmt.Sprintf("standby call %d ended %.3f kWh short of its %.3f kWh",
			call.ID, shortfall.KWh(), call.GetEnergy().KWh())
		if !call.IsMetered() {
			message += fmt.Sprintf(", but the readings of %d sites have yet to arrive", call.Metering.MissingSiteCount)
		}
		subjects = append(subjects, subjectMessage{call.ID, message})
	}
	return subjects
}

func describeOpenADRFailure(view *round.View) string { return view.State.OpenADR.Progress.Failure }

// findOpenADRProblems returns the events that are not followed in full. Only the newest has a message.
func findOpenADRProblems(view *round.View) (subjects []subjectMessage) {
	var message string
	for _, event := range view.State.OpenADR.Progress.Events {
		if event.Problem != "" {
			message = fmt.Sprintf("OpenADR event %q: %s", event.ID, event.Problem)
			subjects = append(subjects, subjectMessage{id: event.ID})
		}
	}
	if len(subjects) > 1 {
		message += fmt.Sprintf(" (`zephra openadr show` lists all %d such events)", len(subjects))
	}
	if len(subjects) > 0 {
		subjects[0].message = message
	}
	return subjects
}
