package fleet

import (
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
)

// minOutageDuration exceeds the time between two renewals plus that of a failover.
const minOutageDuration = 3 * lease.RenewalInterval

// recordOutage adds an alarm if the command is the first of its term, and follows the entry of previousTime by over
// minOutageDuration. Without a leased site, a healthy leader may save no entry for any time.
func (t *transaction) recordOutage(previousTime UnixMilli) {
	if !t.SavesTerms() {
		return
	}
	isNewTerm := t.Calendar.Term != 0 && t.Calendar.Term != t.term
	isLeased := func(row escrow.Row) bool { return row.State == escrow.Leased }
	if isNewTerm && t.command.Time > previousTime.Add(minOutageDuration) &&
		slices.ContainsFunc(t.Ledger.Rows, isLeased) {
		t.Alarms.AddOutage(previousTime, t.command.Time)
	}
	t.Calendar.Term = t.term
}
