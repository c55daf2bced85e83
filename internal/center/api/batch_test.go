package api

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestBatchedReadSeesEveryEarlierWrite(t *testing.T) {
	var read batchedRead[int64]
	var register atomic.Int64
	var clients sync.WaitGroup
	for range 16 {
		clients.Go(func() {
			for range 20 {
				written := register.Add(1)
				actual, err := read.getResult(func() (int64, time.Duration, error) {
					defer time.Sleep(time.Millisecond) // Other clients write during the computation.
					return register.Load(), time.Millisecond, nil
				})
				if err != nil || actual < written {
					t.Errorf("expected at least %d, actual %d, error %v", written, actual, err)
				}
			}
		})
	}
	clients.Wait()
}
