package runner

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/scenario"
)

const (
	alarmReadInterval = time.Second
	// alarmReadTimeout keeps a paused node from hiding the alarms that the others show.
	alarmReadTimeout = 2 * time.Second
)

// hasSales reports whether the plan sells energy or capacity.
func hasSales(plan *scenario.Setup) bool {
	return slices.ContainsFunc(plan.Events, func(event scenario.Event) bool {
		return event.Action == scenario.Schedule || event.Action == scenario.CapacityAward
	})
}

// stopsSites reports whether the plan makes gaps in the readings, across which settlement estimates.
func stopsSites(plan *scenario.Setup) bool {
	return slices.ContainsFunc(plan.Events, func(event scenario.Event) bool {
		return event.Action == scenario.KillSites || event.Action == scenario.PauseSites
	})
}

func needsAlarms(plan *scenario.Setup) bool {
	return hasSales(plan) ||
		slices.ContainsFunc(
			plan.Events,
			func(event scenario.Event) bool { return event.Action == scenario.SlowReplica },
		)
}

// recordAlarms records the alarms on schedules, awards and slow nodes, until ctx ends.
func recordAlarms(ctx context.Context, operator *load.Operator) {
	var previous *history.Alarms
	for readAt := clock.Now(); load.SleepUntil(ctx, readAt); readAt = max(readAt.Add(alarmReadInterval), clock.Now()) {
		readContext, cancel := context.WithTimeout(ctx, alarmReadTimeout)
		list, err := operator.Client.ListAlarms(readContext)
		cancel()
		alarms := &history.Alarms{}
		for _, alarm := range list.Alarms {
			if strings.HasPrefix(alarm.Name, "schedule_") || strings.HasPrefix(alarm.Name, "award_") ||
				strings.HasSuffix(alarm.Name, "_slow") {
				alarms.Active = append(alarms.Active,
					history.Alarm{Name: alarm.Name, Message: alarm.Message, SubjectIDs: alarm.SubjectIDs})
			}
		}
		if previous == nil || err == nil && !reflect.DeepEqual(alarms, previous) {
			operator.Recorder.Append(history.Record{Time: clock.Now(), Alarms: alarms})
			previous = alarms
		}
	}
}

// recordSettlement records the settlement of the trades since the start of run.
func recordSettlement(ctx context.Context, operator *load.Operator, run *history.Run) error {
	start := time.UnixMilli(run.StartUnixMilli)
	query := client.SettlementQuery{From: start, To: operator.Calendar.ReadWall()}
	report, err := operator.Client.GetSettlement(ctx, query)
	if err != nil {
		return fmt.Errorf("get the settlement: %w", err)
	}
	settlement := &history.Settlement{MeteredUntil: run.Start.Add(report.MeteredUntil.Sub(start))}
	for _, row := range report.Rows {
		trade := history.SettledTrade{
			Name: row.Trade, Requested: row.Requested, Metered: row.Metered, Displaced: row.Displaced,
			Uncertainty: row.Uncertainty, IsIncomplete: row.Status == client.SettlementIncomplete,
		}
		if row.MeteredLow != nil && row.MeteredHigh != nil {
			trade.Range = &history.EnergyRange{Low: *row.MeteredLow, High: *row.MeteredHigh}
		}
		settlement.Trades = append(settlement.Trades, trade)
	}
	operator.Recorder.Append(history.Record{Time: clock.Now(), Settlement: settlement})
	return nil
}
