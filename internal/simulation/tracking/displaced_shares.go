package tracking

import (
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// shareMoveTime covers a raise, its confirmation, a contact check and the lowering (E3, E5).
	shareMoveTime = 5 * time.Second
	// contingencyWait is the further time for which a contingency may keep a share from moving (E3).
	contingencyWait = 10 * time.Second
	// maxMoveAge bounds the search for a time at which a share could have moved.
	maxMoveAge = time.Minute
	// A site keeps rampTime of its discharge, and restTime of its highest power, above a raised share (S2).
	rampTime, restTime = time.Minute, 15 * time.Second
	// silentDivisor is the ratio of all sites to the most that can be silent without any doubt about a split (E5).
	silentDivisor = 30
	// surplusFraction, of the commitment, is the share beyond it that is no contingency.
	surplusFraction = 0.01
)

// shareMoves is the state of the shares at one whole second.
type shareMoves struct {
	// displaced holds the indexes of the sites in contact that recharge only because of their shares.
	displaced map[int]bool
	// wait is the time in which their shares must move, or Never if they cannot.
	wait time.Duration
}

func (f *Fleet) getShareMoves(t units.Instant) *shareMoves {
	value, exists := f.shareMoves.Load(t)
	if !exists {
		value, _ = f.shareMoves.LoadOrStore(t, sync.OnceValue(func() *shareMoves { return f.computeShareMoves(t) }))
	}
	getMoves, _ := value.(func() *shareMoves)
	return getMoves()
}

func (f *Fleet) computeShareMoves(t units.Instant) *shareMoves {
	moves := &shareMoves{displaced: map[int]bool{}, wait: time.Duration(Never)}
	var neededWh, roomWh, heldWh float64
	silentCount := 0
	for index, site := range f.Sites {
		state := site.GetState(t)
		if !state.IsLeased || state.SilentSince != 0 {
			silentCount++
			continue
		}
		heldWh += state.ShareWh
		keptWh := float64(max(state.Power, 0).For(rampTime) + max(state.Range.High, -state.Power).For(restTime))
		spareWh := min(state.DeliverableWh-keptWh, state.ShareLimitWh-state.ShareWh)
		if !state.MustCharge {
			roomWh += max(spareWh, 0)
			continue
		}
		neededWh += min(-spareWh, state.ShareWh)
		if -spareWh <= state.ShareWh {
			moves.displaced[index] = true
		}
	}
	// A sale or a call outranks a move, and nothing is lowered in a split (D1, E5).
	isFirm := func(c Claim) bool { return c.Kind >= Sale && c.Request.Start <= t && t <= c.End.End }
	if f.GetCommitment == nil || f.LacksQuorum(t) || silentCount > len(f.Sites)/silentDivisor ||
		slices.ContainsFunc(f.claims, isFirm) {
		return moves
	}
	commitmentWh := float64(f.GetCommitment(t))
	if surplusWh := heldWh - commitmentWh; roomWh+surplusWh >= neededWh {
		moves.wait = shareMoveTime
		if surplusWh > surplusFraction*commitmentWh {
			moves.wait += contingencyWait
		}
	}
	return moves
}

// sumAvoidableRecharge returns the magnitude of the power at which sites of scope recharge at t for shares that could
// have moved to free charge or used the contingency. The center has chosen that charging, so it excuses nothing (D1).
// An inner scope with a target would gain that power only up to its target.
func (f *Fleet) sumAvoidableRecharge(scope *Scope, t units.Instant) (sum units.Watts) {
	now, innerScopes := units.Instant(time.Duration(t).Truncate(time.Second)), scope.listActiveInner(t)
	for _, inner := range innerScopes {
		sum += min(f.sumAvoidableRecharge(inner, t), max(inner.FindTarget(t).getRange().High-inner.getPower(t), 0))
	}
	for index := range f.getShareMoves(now).displaced {
		site := &f.Sites[index]
		isInner := slices.ContainsFunc(innerScopes, func(inner *Scope) bool { return inner.includes(site.Region) })
		if scope.includes(site.Region) && !isInner && f.couldMoveShare(index, now) {
			if state := site.GetState(t); state.MustCharge {
				sum -= state.Power
			}
		}
	}
	return sum
}

// couldMoveShare reports whether the site's share was movable for a whole wait within the recharge that lasts until now.
func (f *Fleet) couldMoveShare(index int, now units.Instant) bool {
	var movableTime, wait time.Duration
	for t := now; t > 0 && now.Sub(t) < maxMoveAge; t = t.Add(-time.Second) {
		moves := f.getShareMoves(t)
		switch wait = max(wait, moves.wait); {
		case !moves.displaced[index]:
			return false
		case wait == time.Duration(Never):
			movableTime, wait = 0, 0
		case movableTime >= wait:
			return true
		default:
			movableTime += time.Second
		}
	}
	return false
}
