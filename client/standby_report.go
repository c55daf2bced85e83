package client

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"time"
)

// StandbyReserve holds the extreme values of the fleet reserve over a period. They can be of different moments.
type StandbyReserve struct {
	MaxCommitment WattHours `json:"max_commitment_wh" doc:"Of the active commitment."`
	MinEnforced   WattHours `json:"min_enforced_wh"`
	MinLeased     WattHours `json:"min_leased_wh"`
	MaxDeficit    WattHours `json:"max_deficit_wh" doc:"Against the commitment of the same moment."`
	MinCommitment WattHours `json:"min_commitment_wh" doc:"Below max_commitment_wh if the commitment changed."`
	MaxCalled     WattHours `json:"max_called_wh" doc:"Commitment that standby calls had spent, until refilled."`

	MaxPossibleDeficit WattHours `json:"max_possible_deficit_wh,omitempty" doc:"max_deficit_wh if expired sites held nothing, as in a blackout."`

	MaxUndeliverable           WattHours `json:"max_undeliverable_wh,omitempty" doc:"Enforced reserve that stops kept from the grid."`
	MaxUndeliverableCommitment WattHours `json:"max_undeliverable_commitment_wh,omitempty" doc:"The part of it that the commitment needed."`
}

// StandbyStatus is the verdict on one interval of a StandbyReport.
type StandbyStatus string

// Values of StandbyStatus. An interval has the first that applies.
const (
	// StandbyDeficit means that the enforced reserve was below the commitment at some moment.
	StandbyDeficit StandbyStatus = "deficit"
	// StandbyUndeliverable means that the commitment rested on sites that an operator had stopped.
	StandbyUndeliverable StandbyStatus = "undeliverable"
	// StandbyUncertain means that the commitment rested on expired sites, whose shares a blackout may have released.
	StandbyUncertain StandbyStatus = "uncertain"
	// StandbyCalled means that a standby call had spent a part of the commitment, and that the rest was met.
	StandbyCalled StandbyStatus = "called"
	// StandbyInProgress means that the interval has not ended.
	StandbyInProgress StandbyStatus = "in_progress"
	// StandbyBeforeRecords means that the cluster did not exist yet, or that its records have expired.
	StandbyBeforeRecords StandbyStatus = "before_records"
	// StandbyUnobserved means that the center saved no observation, as in an outage.
	StandbyUnobserved StandbyStatus = "unobserved"
	// StandbyMetWhileObserved means that the commitment was met, except possibly in the unobserved time.
	StandbyMetWhileObserved StandbyStatus = "met_while_observed"
	// StandbyMet means that the enforced reserve met the commitment of each moment.
	StandbyMet StandbyStatus = "met"
)

// StandbyInterval is one row of a StandbyReport.
type StandbyInterval struct {
	Start  time.Time     `json:"start"`
	End    time.Time     `json:"end"`
	Status StandbyStatus `json:"status" enum:"deficit,undeliverable,uncertain,called,in_progress,before_records,unobserved,met_while_observed,met"`

	UnobservedMS int64           `json:"unobserved_ms" doc:"Past time for which no leader saved an observation."`
	Reserve      *StandbyReserve `json:"reserve,omitempty" doc:"Over the observed time. Absent if there is none."`
}

// StandbyReport is the reserve that the fleet held for the utility in the intervals that have begun, oldest first.
type StandbyReport struct {
	Intervals []StandbyInterval `json:"intervals"`
	Note      string            `json:"note,omitempty" doc:"Why the period has no observation, if so."`
}

// WriteCSV writes a header and one row for each interval. No cell holds a user's text or starts with a sign.
func (r StandbyReport) WriteCSV(output io.Writer) error {
	rows := [][]string{{
		"start", "end", "unobserved_ms", "max_commitment_wh", "min_enforced_wh", "min_leased_wh", "max_deficit_wh",
		"min_commitment_wh", "max_called_wh", "status", "max_undeliverable_wh", "max_undeliverable_commitment_wh",
	}}
	for _, interval := range r.Intervals {
		row := []string{
			interval.Start.Format(time.RFC3339), interval.End.Format(time.RFC3339), fmt.Sprint(interval.UnobservedMS),
		}
		const statusPosition = 6 // Columns are only ever appended.
		rows = append(
			rows,
			append(row, slices.Insert(interval.Reserve.formatCells(), statusPosition, string(interval.Status))...),
		)
	}
	return csv.NewWriter(output).WriteAll(rows)
}

// formatCells returns empty cells for a nil reserve.
func (r *StandbyReserve) formatCells() []string {
	cells := make([]string, 8)
	if r != nil {
		energies := []WattHours{
			r.MaxCommitment, r.MinEnforced, r.MinLeased, r.MaxDeficit, r.MinCommitment, r.MaxCalled,
			r.MaxUndeliverable, r.MaxUndeliverableCommitment,
		}
		for index, energy := range energies {
			cells[index] = fmt.Sprint(int64(energy))
		}
	}
	return cells
}

// GetStandbyReport returns the intervals that overlap [from, to).
// Zero arguments select the last 24 hours and 15 minutes.
func (c *Client) GetStandbyReport(ctx context.Context, from, to time.Time, intervalMinutes int) (StandbyReport, error) {
	query := parameters{"from": from, "to": to, "interval_minutes": intervalMinutes}
	return getResource[StandbyReport](ctx, c, "/v1/standby-report", query)
}
