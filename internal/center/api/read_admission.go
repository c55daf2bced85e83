package api

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/parallel"
)

// readAdmission bounds the reads that run at once. Go schedules all goroutines alike, so hundreds of running reports
// would delay orders and Raft's heartbeats by seconds. Each operation has its own slots, so that a slow one blocks no
// other, and one token gets at most half of them.
type readAdmission struct {
	// slots maps a readQueue to its *semaphore.Weighted.
	slots sync.Map
}

// readQueue names the slots of an operation. actor is empty for those that all tokens share.
type readQueue struct{ operationID, actor string }

// sharedResultSlotCount replaces getTokenSlotCount for the reads that all wait for one view of the fleet, and share one
// result. A large fleet has about one view a second, so this bounds their rate.
const sharedResultSlotCount = 250

// A page of up to maxSmallPageLength readings takes little CPU, but waits for a round trip to a majority of the telemetry
// log. Such reads have their own queue, with smallPageSlotCount slots.
const (
	smallPageQueue     = "list-readings with a small limit"
	maxSmallPageLength = 1000
	smallPageSlotCount = 64
)

// getTokenSlotCount returns how many reads of one operation a token may run at once.
func getTokenSlotCount() int64 { return int64(max(2, parallel.CountCores())) }

func (a *readAdmission) getSlots(queue readQueue, count int64) *semaphore.Weighted {
	slots, exists := a.slots.Load(queue)
	if !exists {
		slots, _ = a.slots.LoadOrStore(queue, semaphore.NewWeighted(count))
	}
	return slots.(*semaphore.Weighted)
}

// acquireSlot waits in order of arrival. release may be called more than once.
func (a *readAdmission) acquireSlot(ctx context.Context, operationID, actor string) (release func(), _ error) {
	count := getTokenSlotCount()
	switch operationID {
	case "get-fleet-status", "list-alarms":
		count = sharedResultSlotCount
	case smallPageQueue:
		count = smallPageSlotCount
	}
	own, shared := a.getSlots(readQueue{operationID, actor}, count), a.getSlots(readQueue{operationID, ""}, 2*count)
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := shared.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return sync.OnceFunc(func() {
		shared.Release(1)
		own.Release(1)
	}), nil
}

// admitRead holds a slot while a GET request builds and encodes its response.
func (s *Server) admitRead(request huma.Context, next func(huma.Context)) {
	if request.Method() != http.MethodGet {
		next(request)
		return
	}
	actor, _ := request.Context().Value(actorKey{}).(string)
	operationID := request.Operation().OperationID
	if limit, _ := strconv.Atoi(request.Query("limit")); operationID == "list-readings" && limit <= maxSmallPageLength {
		operationID = smallPageQueue // An absent limit is 1,000, and an invalid one is refused.
	}
	release, err := s.reads.acquireSlot(request.Context(), operationID, actor)
	if err != nil {
		_, writer := humago.Unwrap(request)
		writeError(writer, newRefusal(client.CodeOverloaded,
			"the request waited too long behind other requests for %s; send fewer at once", operationID))
		return
	}
	defer release()
	next(admittedRead{request, release})
}

// humaContext permits the embedding of an interface that has a method named Context.
type humaContext = huma.Context

// admittedRead releases its slot before it sends the body, so that a slow client holds none.
type admittedRead struct {
	humaContext
	release func()
}

func (r admittedRead) BodyWriter() io.Writer { return r }

// Write hides the error of a client that has left after the request's timeout, because huma panics on it.
func (r admittedRead) Write(data []byte) (int, error) {
	r.release()
	count, err := r.humaContext.BodyWriter().Write(data)
	if r.Context().Err() != nil {
		return len(data), nil
	}
	return count, err
}
