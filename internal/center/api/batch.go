package api

import (
	"sync"
	"time"
)

// batchedRead lets concurrent requests share one computation. A request gets only a result whose
// computation started after the request did, so the read stays linearizable.
type batchedRead[T any] struct {
	// mutex is held during a computation and the pause before it.
	mutex             sync.Mutex
	result            T
	startedAt, nextAt time.Time
}

// getResult returns a result of compute, which also returns the least pause before the next computation.
func (b *batchedRead[T]) getResult(compute func() (T, time.Duration, error)) (T, error) {
	requestedAt := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.startedAt.After(requestedAt) {
		return b.result, nil
	}
	time.Sleep(time.Until(b.nextAt))
	startedAt := time.Now()
	result, pause, err := compute()
	if err == nil {
		b.result, b.startedAt, b.nextAt = result, startedAt, time.Now().Add(pause)
	}
	return result, err
}
