package api

import (
	"context"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	// SupplyPollInterval is the period of Server.RefreshEstimateSupply.
	SupplyPollInterval = 100 * time.Millisecond
	// Estimates share a supply of minSharedSupplySize sites or more for supplyReuseFactor times its reading time.
	minSharedSupplySize = 10_000
	supplyReuseFactor   = 40
	maxSupplyAge        = 5 * time.Second
	// maxSupplyAgePerSite extends maxSupplyAge above 250,000 sites, so that reading takes a bounded part of the lock.
	maxSupplyAgePerSite = 20 * time.Microsecond
	// supplyIdleTimeout is the time after the newest estimate for which the shared supply is replaced before it expires.
	supplyIdleTimeout = time.Minute
)

// sharedSupply is a reading of a large fleet. Only the holder of capabilityLimiter.estimates may use supply.
type sharedSupply struct {
	supply                       *capability.Supply
	readAt, refreshAt, expiresAt time.Time
}

// supplyCache saves the replies to consecutive orders a pass over a large fleet. It is safe for concurrent use.
type supplyCache struct {
	shared atomic.Pointer[sharedSupply]
	// usedAt is the time of the newest estimate, in Unix nanoseconds.
	usedAt atomic.Int64
}

// readInputs needs capabilityLimiter.estimates.
func (c *supplyCache) readInputs(backend controllog.Backend) *capability.Fleet {
	c.usedAt.Store(time.Now().UnixNano())
	if shared := c.shared.Load(); shared != nil && time.Now().Before(shared.expiresAt) {
		return round.ReadPosition(backend.ReadApplied, shared.supply)
	}
	inputs, _ := c.readNewInputs(backend)
	return inputs
}

// readNewInputs needs capabilityLimiter.estimates. expiresAt is zero for a small fleet.
func (c *supplyCache) readNewInputs(backend controllog.Backend) (_ *capability.Fleet, expiresAt time.Time) {
	readAt := time.Now()
	inputs := round.ReadCapability(backend.ReadApplied)
	return inputs, c.shareSupply(inputs.Supply, readAt)
}

// shareSupply replaces the shared supply, unless the reading of that began after readAt.
func (c *supplyCache) shareSupply(supply *capability.Supply, readAt time.Time) (expiresAt time.Time) {
	var next *sharedSupply
	if elapsed := time.Since(readAt); len(supply.Sites) >= minSharedSupplySize {
		maxAge := max(maxSupplyAge, maxSupplyAgePerSite*time.Duration(len(supply.Sites)))
		lifetime := min(supplyReuseFactor*elapsed, maxAge)
		expiresAt = readAt.Add(lifetime)
		// Refreshing takes at most a third of the time. An estimate of a slower fleet may have to read it.
		refreshAt := readAt.Add(max(lifetime-2*elapsed-SupplyPollInterval, 3*elapsed))
		next = &sharedSupply{supply: supply, readAt: readAt, refreshAt: refreshAt, expiresAt: expiresAt}
	}
	for {
		previous := c.shared.Load()
		if previous != nil && previous.readAt.After(readAt) || c.shared.CompareAndSwap(previous, next) {
			return expiresAt
		}
	}
}

func (c *supplyCache) refreshSupply(backend controllog.Backend) {
	shared, readAt := c.shared.Load(), time.Now()
	if shared == nil || readAt.Before(shared.refreshAt) {
		return
	}
	if readAt.Sub(time.Unix(0, c.usedAt.Load())) > supplyIdleTimeout || !controllog.IsLeader(backend) {
		c.shared.CompareAndSwap(shared, nil)
		return
	}
	var newest fleet.OrderID
	backend.ReadApplied(func(view *round.View) { newest = view.State.Orders.LastID })
	inputs := round.ReadCapability(backend.ReadApplied)
	inputs.EstimateOrder(newest) // The first estimate sums the sites' limits, which the supply keeps.
	c.shareSupply(inputs.Supply, readAt)
}

// RefreshEstimateSupply replaces the supply of a large fleet before it expires, while orders or signals arrive.
func (s *Server) RefreshEstimateSupply(context.Context) error {
	s.capabilityLimiter.supplies.refreshSupply(s.backend)
	return nil
}
