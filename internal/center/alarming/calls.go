package alarming

import (
	"fmt"
	"strings"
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

// describeCallShortfall returns "" unless an open standby call is expected to miss its energy.
func describeCallShortfall(view *round.View) string {
	var messages []string
	forecasts := view.ForecastCalls()
	for _, call := range view.State.Calls.ListOpen() {
		messages = presenter.AppendText(messages, presenter.DescribeForecast(&call, forecasts[call.ID]))
	}
	return strings.Join(messages, ". ")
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

// describeMissedCalls returns "" unless the meters have recently shown that a call ended short of its energy.
func describeMissedCalls(view *round.View) string {
	var messages []string
	for index := range view.State.Calls {
		call := &view.State.Calls[index]
		if call.Metering.Count == 0 || view.Time.Sub(call.Metering.At.Time()) > missedCallAlarmTime {
			continue
		}
		shortfall := call.GetFinalShortfall()
		if shortfall <= call.Power.For(minMissedTime)+call.GetEnergy()/missedEnergyDivisor {
			continue
		}
		message := fmt.Sprintf("standby call %d ended %.3f kWh short of its %.3f kWh",
			call.ID, shortfall.KWh(), call.GetEnergy().KWh())
		if !call.IsMetered() {
			message += fmt.Sprintf("; the readings of %d sites have yet to arrive", call.Metering.MissingSiteCount)
		}
		messages = append(messages, message)
	}
	return strings.Join(messages, ". ")
}

func describeOpenADRFailure(view *round.View) string { return view.State.OpenADR.Progress.Failure }

// describeOpenADRProblem describes the newest event that is not followed in full, and counts the others.
func describeOpenADRProblem(view *round.View) (message string) {
	eventCount := 0
	for _, event := range view.State.OpenADR.Progress.Events {
		if event.Problem != "" {
			message = fmt.Sprintf("OpenADR event %q: %s", event.ID, event.Problem)
			eventCount++
		}
	}
	if eventCount > 1 {
		message += fmt.Sprintf(" (`zephra openadr show` lists all %d such events)", eventCount)
	}
	return message
}
