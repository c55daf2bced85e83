package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
)

const (
	// maxMeteringAge is the time after its end for which a call is metered.
	maxMeteringAge = 7 * 24 * time.Hour
	// missedCallAlarmTime is the time after its newest metering for which a call's shortfall is an alarm.
	missedCallAlarmTime = time.Hour
	// A shortfall of at most minMissedTime of a call's power, plus 1/missedEnergyDivisor of its energy, raises no alarm.
	minMissedTime       = 500 * time.Millisecond
	missedEnergyDivisor = 100
)

// isMeteringDue reports whether the call has ended by horizon and lacks readings. The wait doubles with each attempt,
// because a site may stay away for days.
func isMeteringDue(call *fleet.Call, horizon fleet.UnixMilli) bool {
	hasRun := !call.IsOpen() && call.Start < call.End
	end := call.GetExtent().End
	return hasRun && !call.IsMetered() && end <= horizon && horizon < end.Add(maxMeteringAge) &&
		call.Metering.At.Add(SettlementInterval<<call.Metering.Count/4) <= horizon
}

// meterCalls saves what the meters counted for each call whose metering is due.
func (s *Server) meterCalls(ctx context.Context, horizon fleet.UnixMilli) error {
	var calls fleet.CallLog
	s.backend.ReadApplied(func(view *round.View) {
		if view.State.HasVersion3() {
			isSkipped := func(call fleet.Call) bool { return !isMeteringDue(&call, horizon) }
			calls = slices.DeleteFunc(slices.Clone(view.State.Calls), isSkipped)
		}
	})
	for _, call := range calls {
		inputs, err := s.copySettlementInputs(ctx)
		if err != nil {
			return err
		}
		report, err := s.settlement.BuildReport(ctx, inputs, settlement.Query{
			Period: settlement.Period(call.GetExtent()).Align(),
			Trade:  settlement.FormatTradeName(settlement.KindCall, uint64(call.ID)), By: client.ByTrade,
		})
		if err != nil {
			return fmt.Errorf("meter standby call %d: %w", call.ID, err)
		}
		if len(report.Rows) == 0 {
			continue
		}
		row := report.Rows[0]
		if row.Status != client.SettlementComplete && row.MissingSiteCount == 0 {
			continue // The leader has yet to record some of its intervals.
		}
		update := &fleet.CallMeteringUpdate{ID: call.ID}
		update.Energy, update.MissingSiteCount = row.Metered, row.MissingSiteCount
		_, err = s.backend.Submit(ctx, fleet.Change{MeterCall: update})
		if err != nil {
			return err
		}
	}
	return nil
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
