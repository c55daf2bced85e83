package settling

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// MeteringInterval is the period of Recorder.MeterCalls.
	MeteringInterval = 2 * time.Second
	// callMeteringTimeout bounds one call of MeterCalls. A later one finds the intervals that RecordSettlement has stored.
	callMeteringTimeout = 4 * time.Minute
	// maxMeteringAge is the time after its end for which a call is metered.
	maxMeteringAge = 7 * 24 * time.Hour
)

// isMeteringDue reports whether the call has ended by horizon and lacks readings. The wait doubles with each attempt,
// because a site may stay away for days.
func isMeteringDue(call *fleet.Call, horizon fleet.UnixMilli) bool {
	hasRun := !call.IsOpen() && call.Start < call.End
	end := call.GetExtent().End
	if call.IsMetered() { // A metering within the lookahead is provisional, and is repeated once.
		finalAt := end.Add(telemetry.MeterLookahead + lease.ReportInterval)
		return settlement.GetHorizon(call.Metering.At) < finalAt &&
			finalAt <= horizon && horizon < finalAt.Add(telemetry.TotalInterval)
	}
	return hasRun && end <= horizon && horizon < end.Add(maxMeteringAge) &&
		call.Metering.At.Add(JobInterval<<call.Metering.Count/4) <= horizon
}

// hasDiscardedReadings reports whether a metering would lack energy for good, so that the reported energy must stand.
func hasDiscardedReadings(call *fleet.Call, state *fleet.State) bool {
	return call.GetExtent().Start < state.TelemetryDiscardedUntil
}

// MeterCalls saves what the meters counted for each call whose metering is due. It does nothing unless this node leads,
// and may run concurrently with RecordSettlement.
func (r *Recorder) MeterCalls(ctx context.Context) error {
	if !controllog.IsLeader(r.backend) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callMeteringTimeout)
	defer cancel()
	if err := r.backend.WaitForRead(ctx); err != nil {
		return err
	}
	var calls fleet.CallLog
	var savesUncertainty bool
	r.backend.ReadApplied(func(view *round.View) {
		savesUncertainty = view.State.SavesMeteringHistory()
		horizon := settlement.GetHorizon(fleet.UnixMilli(view.Time.UnixMilli()))
		if view.State.MetersCalls() {
			isSkipped := func(call fleet.Call) bool {
				return !isMeteringDue(&call, horizon) || hasDiscardedReadings(&call, view.State)
			}
			calls = slices.DeleteFunc(slices.Clone(view.State.Calls), isSkipped)
		}
	})
	for _, call := range calls {
		inputs, err := r.readInputs(ctx)
		if err != nil {
			return err
		}
		report, err := r.settlement.BuildReport(ctx, inputs, settlement.Query{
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
		isUnmetered := row.Status == client.SettlementIncomplete && row.MissingSiteCount == 0
		if isUnmetered || inputs.Horizon < call.GetExtent().End {
			continue // The leader has yet to record some of its intervals.
		}
		update := &fleet.CallMeteringUpdate{ID: call.ID, CallMetering: convertRow(&call, &row)}
		if !savesUncertainty {
			update.Uncertainty = 0
		}
		_, err = r.backend.Submit(ctx, fleet.Change{MeterCall: update})
		if err != nil {
			return err
		}
	}
	return nil
}

// convertRow returns the metering of call. What its sites reported beyond their meters is uncertain, not delivered.
func convertRow(call *fleet.Call, row *client.SettlementRow) fleet.CallMetering {
	metering := fleet.CallMetering{Energy: row.Metered, MissingSiteCount: row.MissingSiteCount}
	metering.Uncertainty = row.Uncertainty
	if row.MissingSiteCount > 0 {
		metering.Uncertainty = max(row.Uncertainty, call.Run.GetEnergy()-row.Metered)
	}
	return metering
}
