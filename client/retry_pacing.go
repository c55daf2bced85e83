package client

import (
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	// minRetryDelay is the least mean pause after as many failed attempts as there are endpoints.
	minRetryDelay = 25 * time.Millisecond
	// retrySpacing is the mean time between two such repetitions of any requests of one class.
	retrySpacing = 2 * time.Millisecond
)

// requestClass is the method and the first path segment after the version. Waiting reads thus delay no order.
type requestClass struct{ method, resource string }

func (r request) getClass() requestClass {
	resource := strings.TrimPrefix(r.path, "/v1/")
	if end := strings.IndexAny(resource, "/?"); end >= 0 {
		resource = resource[:end]
	}
	return requestClass{r.method, resource}
}

// retryPacer bounds the rate of a Client's repetitions. Requests accumulate during an outage, and at a fixed delay
// their attempts would overload the nodes that are recovering. Its zero value is ready.
type retryPacer struct {
	mutex sync.Mutex
	// requestCounts holds the number of running requests that have failed at every endpoint.
	requestCounts map[requestClass]int
}

// addRequest counts r until the call of removeRequest.
func (p *retryPacer) addRequest(r request) (removeRequest func()) {
	p.addToCount(r.getClass(), 1)
	return func() { p.addToCount(r.getClass(), -1) }
}

func (p *retryPacer) addToCount(class requestClass, change int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requestCounts == nil {
		p.requestCounts = map[requestClass]int{}
	}
	p.requestCounts[class] += change
}

// drawDelay returns the pause before r goes to the endpoints again.
func (p *retryPacer) drawDelay(r request) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	mean := max(minRetryDelay, retrySpacing*time.Duration(p.requestCounts[r.getClass()]))
	return mean/2 + rand.N(mean)
}
