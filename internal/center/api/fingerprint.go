package api

import (
	"context"
	"encoding/json"
	"hash/fnv"

	"zephra.example/zephra/internal/control/round"
)

// fingerprintKey is the context key of the fleet.Change.Fingerprint of the request's change.
type fingerprintKey struct{}

// withFingerprint makes inputs, which must be encodable as JSON, identify the request's change. It is for a change
// that holds values that can differ between attempts of one request (R3).
func withFingerprint(ctx context.Context, inputs ...any) context.Context {
	hash := fnv.New64a()
	_ = json.NewEncoder(hash).Encode(inputs)
	return context.WithValue(ctx, fingerprintKey{}, hash.Sum64())
}

// getFingerprint returns 0 for a request without a fingerprint, and while a voter could not decode one (R4).
func (s *Server) getFingerprint(ctx context.Context) uint64 {
	fingerprint, _ := ctx.Value(fingerprintKey{}).(uint64)
	if fingerprint != 0 {
		s.backend.ReadApplied(func(view *round.View) {
			if view.State.IsUpgrading() {
				fingerprint = 0
			}
		})
	}
	return fingerprint
}
