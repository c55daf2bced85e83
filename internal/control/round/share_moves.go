package round

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// shareMoveTimeout is the longest time for which a raise waits for its sites' shares to move.
const shareMoveTimeout = 1500 * time.Millisecond

// replacementTimeout is the longest time for which a contingency keeps a share at a site whose pending base needs the
// share's charge or capacity. It covers a raise, its confirmation and a contact check, each with a lost report.
const replacementTimeout = 10 * time.Second

// waitingIncrease is a request whose reserves fit into their sites' charge, but not beside their shares. If it were saved
// first, those sites would recharge until the shares have moved. A cut could then lose the acknowledgement of the start
// or end of that recharge, and the leader would count the wrong power beyond the lease (D3).
type waitingIncrease struct {
	delayedRequest
	moves []shareMove
	// isQueued is set after the timeout. The moves then continue while the request waits for its ramps.
	isQueued bool
}

// shareMove is the part of a waitingIncrease for one site.
type shareMove struct {
	site units.SiteIndex
	// maxShare fits beside base even if the site discharges until the timeout.
	base, maxShare units.WattHours
	// isDisplaced is false if only a further share would not fit.
	isDisplaced bool
}

// delayDisplacingIncreases moves the queued requests that displace shares to waitingIncreases. It returns those to the queue
// whose shares have moved, or whose timeout has passed.
func (l *leader) delayDisplacingIncreases(view *View) {
	waiting := slices.Clone(l.waitingIncreases) // A ReserveTask may read the previous ones.
	l.requests = slices.DeleteFunc(l.requests, func(request fleet.Request) bool {
		moves := l.listShareMoves(view, &request)
		if len(moves) > 0 {
			waiting = append(
				waiting,
				waitingIncrease{delayedRequest{request, view.Now.Add(shareMoveTimeout)}, moves, false},
			)
		}
		return len(moves) > 0
	})
	isPending := func(move shareMove) bool { return l.displacesShare(view, move.site, move.base) }
	l.waitingIncreases = nil
	for _, raise := range waiting {
		hasMoved := !slices.ContainsFunc(raise.moves, isPending)
		if !raise.isQueued && (hasMoved || view.Now >= raise.dueAt) {
			l.requests, raise.isQueued = append(l.requests, raise.request), true
		}
		isDecided := raise.isQueued && l.State.FindResult(&raise.request.Change) != nil
		if !hasMoved && !isDecided && view.Now < raise.dueAt.Add(shareMoveTimeout) {
			l.waitingIncreases = append(l.waitingIncreases, raise)
		}
	}
}

// listShareMoves returns the moves that request needs, or nil if no share can be lowered within shareMoveTimeout.
func (l *leader) listShareMoves(view *View, request *fleet.Request) (moves []shareMove) {
	if l.State.Ledger.Policy.Accounting != lease.Stacked || l.State.Calls.GetActive() != nil ||
		l.State.AwaitsCommitment || !l.canProbeOften() {
		return nil
	}
	for _, total := range l.projectRaisedFloors(request) {
		site := total.Site
		base := total.Value - l.State.GetFloors(site).Share
		margin := 2*view.GetCapacity(site)/restMarginDivisor + view.GetErrorMargin(site) +
			view.getRatedPower(site).For(lease.ReportInterval+shareMoveTimeout)
		maxShare := max(view.Records[site].Status.Charge-base-margin, 0)
		moves = append(moves, shareMove{site, base, maxShare, l.displacesShare(view, site, base)})
	}
	if !l.canExceedTolerance(moves) || view.FindSplit() != "" {
		return nil
	}
	return moves
}

// canExceedTolerance reports whether a target could be missed if the leader counted the displaced sites of moves at the
// wrong end of their power ranges. Without a target, it takes the least tolerance of one for the fleet.
func (l *leader) canExceedTolerance(moves []shareMove) bool {
	state := &l.dispatch
	var swing units.Watts
	minTolerance := dispatch.Tolerance(math.MaxInt64)
	for _, move := range moves {
		if move.isDisplaced {
			input := &state.inputs[move.site]
			swing += 2 * input.ratedPower
			minTolerance = min(minTolerance, cmp.Or(state.getTolerance(input.Region),
				dispatch.ComputeTolerance(0, state.sumRatedPower(dispatch.FleetRegion))))
		}
	}
	return swing > minTolerance.GetStep()
}

// displacesShare reports whether a responsive site would recharge under base, but only because of its share.
func (l *leader) displacesShare(view *View, index units.SiteIndex, base units.WattHours) bool {
	return l.dispatch.isResponsive(index) && !view.mustRecharge(index, base) &&
		view.mustRecharge(index, base+l.State.GetFloors(index).Share)
}

// displaceWaitingShares marks the parts of shares that waitingIncreases need, and withholds the charge that they need.
func (l *leader) displaceWaitingShares(sites []allocator.Site) {
	for index := range l.waitingIncreases {
		for _, move := range l.waitingIncreases[index].moves {
			site, kept := &sites[move.site], l.State.GetDelivery(move.site).SubtractLoss(move.maxShare)
			switch {
			case site.State != allocator.Active:
			case move.isDisplaced:
				site.CanIncrease, site.Displaced = false, max(site.Displaced, site.Confirmed-kept)
			default:
				ceiling := max(kept, site.Granted)
				site.Present = min(site.Present, ceiling)
				site.Buffer = min(site.Buffer, ceiling-site.Present)
			}
		}
	}
}

// markOverdueExcess lets each share that has kept its site from a pending base for replacementTimeout use the
// contingency. No site then charges against an order, or is late for a raise, to keep a contingency (D1, E3).
func (l *leader) markOverdueExcess(view *View, sites []allocator.Site, isSplit bool) {
	ledger, previous := &l.State.Ledger, l.allocation.blockedAt
	l.allocation.blockedAt = map[units.SiteIndex]units.Instant{}
	for index := range units.SiteIndex(len(sites)) {
		row, site := &ledger.Rows[index], &sites[index]
		if isSplit || !row.HasPendingBase() || site.State != allocator.Active {
			continue
		}
		excess := row.GetBlockingReserve(ledger.Policy.Accounting)
		if l.State.YieldsSharesToPendingBase() {
			excess = max(excess, view.computeDisplacedShare(index))
		}
		if excess = min(excess, site.Confirmed); excess <= 0 {
			continue
		}
		l.allocation.blockedAt[index] = cmp.Or(previous[index], view.Now)
		if view.Now.Sub(l.allocation.blockedAt[index]) >= replacementTimeout {
			site.OverdueExcess = excess
		}
	}
}
