package api

import (
	"context"
	"math"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	// shedInterval is the time between two requests of one queue while the center is overloaded.
	shedInterval = 100 * time.Millisecond
	// After an overload, the interval halves in each shedHalfLife. Passing all waiting requests at once would renew it.
	shedHalfLife    = 250 * time.Millisecond
	maxHalvingCount = 7
	// maxShedWait is long, because a client repeats a refusal at once, and that costs almost as much as an answer.
	maxShedWait = 8 * time.Second
	// headerShed marks a change of client reserves that has had no turn. Only the leader can tell whether it is a raise,
	// and refuses it otherwise.
	headerShed = "Zephra-Shed"

	alarmsPath = "/v1/alarms"
	fleetPath  = "/v1/fleet"
)

// loadShedder slows down reads and changes of client reserves while the center is overloaded, so that orders and lease
// renewals get its cores. See journal/leader-overload.md.
type loadShedder struct {
	isOverloaded          func() bool
	reads, reserveChanges shedQueue
	// alarmReads and statusReads are apart, because they tell an operator of the overload.
	alarmReads, statusReads shedQueue
}

type shedQueue struct {
	// turn protects overloadedAt, the newest time at which a request met an overload.
	turn         *semaphore.Weighted
	overloadedAt time.Time
}

func newLoadShedder(isOverloaded func() bool) *loadShedder {
	newQueue := func() shedQueue { return shedQueue{turn: semaphore.NewWeighted(1)} }
	return &loadShedder{isOverloaded, newQueue(), newQueue(), newQueue(), newQueue()}
}

// selectQueue returns nil for a request that is never shed. Those include the reads that diagnose an overload, that by
// which a gateway authenticates an order, and a request that has had its turn on the node that forwards it.
func (s *loadShedder) selectQueue(request *http.Request) *shedQueue {
	switch path := request.URL.Path; {
	case isNodeLocalPath(path) || path == ownTokenPath || request.Header.Get(headerForwarded) != "":
		return nil
	case request.Method == http.MethodGet && path == alarmsPath:
		return &s.alarmReads
	case request.Method == http.MethodGet && path == fleetPath:
		return &s.statusReads
	case request.Method == http.MethodGet:
		return &s.reads
	case path == clientReservesPath:
		return &s.reserveChanges
	default:
		return nil
	}
}

// shedKey is the context key that is set for a request with headerShed.
type shedKey struct{}

func newShedRefusal() *client.Error {
	return newRefusal(client.CodeOverloaded, "the center is behind, and serves orders and lease renewals first; "+
		"the request waited for %s, so repeat it later", maxShedWait)
}

// checkShedChange refuses a change of client reserves that has had no turn, unless it lowers none.
func (s *Server) checkShedChange(ctx context.Context, change *fleet.Change) error {
	if ctx.Value(shedKey{}) == nil {
		return nil
	}
	var isRaise bool
	s.backend.ReadApplied(func(view *round.View) { isRaise = view.State.IsReserveRaise(change) })
	if !isRaise {
		return newShedRefusal()
	}
	return nil
}

// admitRequest passes requests in order of arrival. After maxShedWait it refuses a read, and sets headerShed in a change.
func (s *loadShedder) admitRequest(request *http.Request) *client.Error {
	queue := s.selectQueue(request)
	if queue == nil {
		return nil
	}
	if !queue.turn.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(request.Context(), maxShedWait)
		defer cancel()
		if queue.turn.Acquire(ctx, 1) != nil {
			if queue != &s.reserveChanges || request.Context().Err() != nil {
				return newShedRefusal()
			}
			request.Header.Set(headerShed, "true")
			return nil
		}
	}
	now := time.Now()
	if s.isOverloaded() {
		queue.overloadedAt = now
	}
	if halvingCount := now.Sub(queue.overloadedAt).Seconds() / shedHalfLife.Seconds(); halvingCount < maxHalvingCount {
		time.AfterFunc(time.Duration(float64(shedInterval)*math.Exp2(-halvingCount)), func() { queue.turn.Release(1) })
	} else {
		queue.turn.Release(1)
	}
	return nil
}
