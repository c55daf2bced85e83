package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// In a congestion, envelopes wait for seconds in the nodes, and delay the renewals behind them. A dispatch round is then
// followed by a pause of minCongestionPause, and of up to maxCongestionPause if it has moved every site. The waiting
// orders share the next round. See journal/overload-recovery.md.
const (
	minCongestionPause = 500 * time.Millisecond
	maxCongestionPause = 6 * time.Second
)

// congestionPause holds the end of the pause after the newest dispatch round, which applies only in a congestion.
type congestionPause struct{ end units.Instant }

func (p *congestionPause) recordRound(view *View, command *fleet.Command) {
	pause := maxCongestionPause * time.Duration(len(command.Setpoints)) / time.Duration(max(len(view.Records), 1))
	p.end = view.Now.Add(max(pause, minCongestionPause))
}

// isActive is false for a waiting change other than an order or a signal, such as a cancellation, and during a standby
// call. A stop needs no dispatch round.
func (p *congestionPause) isActive(view *View, orders []fleet.Request) bool {
	isUrgent := func(request fleet.Request) bool {
		return request.Change.PlaceOrder == nil && request.Change.SetSignal == nil
	}
	return view.Watermarks.IsCongested() && view.Now < p.end && view.State.Calls.GetActive() == nil &&
		!slices.ContainsFunc(orders, isUrgent)
}
