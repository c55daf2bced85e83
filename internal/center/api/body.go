package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/client"
)

const (
	// maxSmallBodySize covers every order. Such a body takes less memory than its connection, so it never waits.
	maxSmallBodySize  = 8 << 10
	maxMediumBodySize = 512 << 10
	maxBodySize       = 32 << 20
	// mediumBodyBudget is the total size of the medium bodies in progress. That of the larger ones is maxBodySize.
	mediumBodyBudget = 4 << 20
	// admissionTimeout bounds the wait for a budget. It also spaces the attempts of a client that retries at once.
	admissionTimeout = time.Second
	// A refused request keeps its reservation for refusalDelayFactor times as long again, within these bounds, so that
	// repeated refusals leave the processors mostly idle.
	refusalDelayFactor = 3
	minRefusalDelay    = admissionTimeout / 2
	maxRefusalDelay    = 5 * time.Second
	// discardRate, in bodies a second, and discardBurst limit discardBody.
	discardRate  = 1
	discardBurst = 8
)

// bodyClass bounds the total size of the bodies in one range of sizes. Each class has its own budget, so that large
// requests cannot exclude smaller ones.
type bodyClass struct {
	maxSize int64
	// minReservation bounds the number of requests in progress.
	minReservation int64
	// budget is nil for a class without a bound.
	budget *semaphore.Weighted
}

// bodyAdmission bounds the memory of request bodies and of what is decoded from them. Its classes ascend by size.
type bodyAdmission []bodyClass

func newBodyAdmission() bodyAdmission {
	return bodyAdmission{
		{maxSize: maxSmallBodySize},
		{maxSize: maxMediumBodySize, budget: semaphore.NewWeighted(mediumBodyBudget)},
		{maxSize: maxBodySize, minReservation: maxBodySize / 2, budget: semaphore.NewWeighted(maxBodySize)},
	}
}

// requestBody is a request's body and the part of a budget that is reserved for it.
type requestBody struct {
	bytes.Buffer
	budget       *semaphore.Weighted
	reservedSize int64
	reservedAt   time.Time
	// isRefused delays the release of the reservation.
	isRefused bool
}

// readBody fills body, which the caller must release in every case. A declared length selects the class before
// anything is read. A body of unknown length passes through the classes as it grows.
func (a bodyAdmission) readBody(request *http.Request, limit int64, body *requestBody) *client.Error {
	for _, class := range a {
		size := min(class.maxSize, limit)
		if max(request.ContentLength, int64(body.Len())) > size {
			continue
		}
		if request.ContentLength >= 0 {
			size = request.ContentLength
		}
		if !body.reserveMemory(request.Context(), class.budget, max(size, class.minReservation)) {
			return newRefusal(client.CodeOverloaded,
				"the node is busy with other request bodies of up to %d bytes; repeat the request later", class.maxSize)
		}
		body.Grow(int(max(request.ContentLength, 0)) + bytes.MinRead)
		_, err := io.CopyN(body, request.Body, size+1-int64(body.Len()))
		if errors.Is(err, io.EOF) {
			return body.checkJSONLimits()
		}
		if err != nil {
			return newRefusal(client.CodeTimeout, "read the request body: %v", err)
		}
	}
	return newFinalRefusal(client.CodeInvalid, "the request body exceeds %d bytes", limit)
}

// checkJSONLimits refuses a large body before it is copied, forwarded or decoded.
func (b *requestBody) checkJSONLimits() *client.Error {
	if b.Len() <= maxMediumBodySize {
		return nil
	}
	err := checkStructure(b.Bytes())
	if err == nil {
		return nil
	}
	b.isRefused = true
	refusal := newFinalRefusal(client.CodeInvalid, "body: %.200v", err)
	refusal.Status = http.StatusBadRequest
	return refusal
}

// reserveMemory replaces the body's reservation.
func (b *requestBody) reserveMemory(ctx context.Context, budget *semaphore.Weighted, size int64) (isReserved bool) {
	if budget == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if budget.Acquire(ctx, size) != nil {
		return false
	}
	b.releaseMemory()
	b.budget, b.reservedSize, b.reservedAt = budget, size, time.Now()
	return true
}

func (b *requestBody) releaseMemory() {
	budget, size := b.budget, b.reservedSize
	switch {
	case budget == nil:
	case b.isRefused:
		delay := min(max(refusalDelayFactor*time.Since(b.reservedAt), minRefusalDelay), maxRefusalDelay)
		time.AfterFunc(delay, func() { budget.Release(size) })
	default:
		budget.Release(size)
	}
}

// discardBody reads the rest of a refused body, because many HTTP/1 clients read no response before they have sent
// all of it. Beyond the limits, such a client sees a closed connection.
func (s *Server) discardBody(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor == 1 && request.Header.Get("Expect") == "" && s.discardLimiter.Allow() {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestTimeout))
		_, _ = io.CopyN(io.Discard, request.Body, 2*maxBodySize)
	}
}
