package tracking

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// ReconnectTime is the time that a site has to reconnect after a fault.
const ReconnectTime = time.Second

// Disruptions lists the events that may take what an accepted sale or award relied on. No other event explains its
// shortfall. Each interval of a change bounds the time at which it was saved.
type Disruptions struct {
	// Faults last from their injection to their repair.
	Faults []Interval
	// Restrictions are the stops, power limits, drains, retirements and revocations.
	Restrictions []Interval
	// Raises are the temporary raises of client reserves.
	Raises []Raise
	// Returns are the changes that end a stop or return a site to service.
	Returns []Interval
}

// Raise is a temporary raise that lasts until at most Until.
type Raise struct {
	Saved Interval
	Until units.Instant
}

// Affects reports whether a disruption may have affected a trade that was accepted at the start of window and ran
// until its end. The admission of the trade had to consider every earlier change.
func (d Disruptions) Affects(window Interval) bool {
	isInWindow := func(i Interval) bool { return i.Start <= window.End && window.Start <= i.End }
	return slices.ContainsFunc(d.Faults, func(fault Interval) bool {
		return isInWindow(Interval{fault.Start, fault.End.Add(ReconnectTime)})
	}) || slices.ContainsFunc(d.Restrictions, isInWindow) || slices.ContainsFunc(d.Raises, func(raise Raise) bool {
		// A site that returns takes the floors of the raises that have not ended.
		return isInWindow(raise.Saved) || slices.ContainsFunc(d.Returns, func(saved Interval) bool {
			return isInWindow(saved) && raise.Saved.Start <= saved.End && saved.Start < raise.Until
		})
	})
}
