package session

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// RenewInterval is the period of RequestCertificateRenewals, which asks maxRenewCount sites at most. Each then makes
	// two full handshakes.
	RenewInterval = time.Second
	maxRenewCount = 20
	// maxRenewScanCount bounds the sessions that one call visits.
	maxRenewScanCount = 4096
	// renewRetryDelay is the least time between two requests in one session.
	renewRetryDelay = 30 * time.Second
)

// authorityState is a session's part of a replacement of the authority. Hello sets controller before the session is
// registered, and only RequestCertificateRenewals uses nextRequestAt.
type authorityState struct {
	controller    wire.Controller
	nextRequestAt units.Instant
}

// RequestCertificateRenewals sends Renew to some of the sites whose authority is older than generation. It starts at the site index
// cursor, and returns that of the next call. It must not run concurrently with itself.
func (t *Table) RequestCertificateRenewals(now units.Instant, generation uint32, cursor int) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	bySite, requestCount, scanCount := t.primaries.bySite, 0, 0
	for range bySite {
		if requestCount == maxRenewCount || scanCount == maxRenewScanCount {
			break
		}
		cursor = (cursor + 1) % len(bySite)
		session := bySite[cursor]
		if session == nil {
			continue
		}
		scanCount++
		// A controller of an earlier release would end the session at an unknown message.
		if r := &session.authority; r.controller.IsKnown() && r.controller.AuthorityGeneration < generation &&
			now >= r.nextRequestAt {
			r.nextRequestAt, requestCount = now.Add(renewRetryDelay), requestCount+1
			session.queuePlacement(&wire.Renew{})
		}
	}
	return cursor
}
