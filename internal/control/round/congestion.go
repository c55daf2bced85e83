package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// In a congestion, envelopes wait for seconds in the nodes, and delay the renewals behind them. A dispatch round is then
// followed by a pause, which is maxCongestionPause if it has moved every site. The waiting orders share the next round.
// Corrections pause for at least minCorrectionPause. See journal/overload-recovery.md.
const (
	maxCongestionPause = 6 * time.Second
	minCorrectionPause = 500 * time.Millisecond
)

// congestionPause holds the time of the newest dispatch round, and the pause that it needs in a congestion.
type congestionPause struct {
	start    units.Instant
	duration time.Duration
}

func (p *congestionPause) recordRound(view *View, command *fleet.Command) {
	p.start = view.Now
	p.duration = maxCongestionPause * time.Duration(len(command.Setpoints)) / time.Duration(max(len(view.Records), 1))
}

// isActive is false for a waiting change other than an order or a signal, such as a cancellation, and during a standby
// call. A stop needs no dispatch round.
func (p *congestionPause) isActive(view *View, orders []fleet.Request) bool {
	isUrgent := func(request fleet.Request) bool {
		return request.Change.PlaceOrder == nil && request.Change.SetSignal == nil
	}
	duration := p.duration
	if len(orders) == 0 {
		duration = max(duration, minCorrectionPause)
	}
	return view.Watermarks.IsCongested() && view.Now.Sub(p.start) < duration &&
		view.State.Calls.GetActive() == nil && !slices.ContainsFunc(orders, isUrgent)
}
