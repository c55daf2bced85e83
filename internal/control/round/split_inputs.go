package round

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// splitInputChanges records how entries have changed the inputs of View.findSplitBy since the start of a ReserveTask.
// A lowering needs "no split" in the state of its proposal, and the task saw an earlier one (E5).
type splitInputChanges struct {
	initial splitScope
	// hasRuleChanged is set if the thresholds or the sites that count may have changed.
	hasRuleChanged bool
	// maxGain bounds the share that sites have confirmed. A site can do so and still be silent in a later check.
	maxGain units.WattHours
}

// splitScope holds the inputs of a split that any entry can change as a side effect.
type splitScope struct {
	drainingCount int
	hasRefill     bool
}

func getSplitScope(state *fleet.State) splitScope {
	return splitScope{drainingCount: len(state.DrainingSites), hasRefill: state.Refill.Time != 0}
}

// recordLeases takes the state before command is applied.
func (c *splitInputChanges) recordLeases(state *fleet.State, command *fleet.Command) {
	for _, renewal := range command.Renewals {
		row := &state.Ledger.Rows[renewal.Site]
		c.hasRuleChanged = c.hasRuleChanged || row.State != escrow.Leased && !row.IsContactExpected()
	}
	for _, acknowledgement := range command.Acknowledgements {
		row := &state.Ledger.Rows[acknowledgement.Site]
		c.maxGain += row.Granted
		if row.Counted {
			c.maxGain -= row.Confirmed
		}
	}
}

func (c *splitInputChanges) recordResults(results []*fleet.Result) {
	for _, result := range results {
		switch result.Operation {
		case fleet.OperationSetSettings, fleet.OperationSetService, fleet.OperationRetireSite:
			c.hasRuleChanged = true
		default:
		}
	}
}

// canMakeSplit reports whether a check that passed with minConfirmed must be repeated on state. A loss of share makes
// the silent sites a larger part of the rest, and a gain at a silent site needs a multiple of it at the others.
func (c *splitInputChanges) canMakeSplit(state *fleet.State, minConfirmed units.WattHours) bool {
	slack := state.Ledger.Confirmed - minConfirmed
	return c.hasRuleChanged || c.initial != getSplitScope(state) ||
		float64(slack)*state.Split.FleetPercent < float64(c.maxGain)*100
}
