package node

import (
	"context"
	"errors"
	"time"

	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
)

// A gateway waits for up to lookupTimeout for its voter's answer about a site.
const (
	lookupTimeout      = 2 * time.Second
	lookupPollInterval = 5 * time.Millisecond
)

// keyRegistry implements enrollment.Registry.
type keyRegistry struct {
	sites       session.Handler
	log         *controlLog
	operatorAPI *api.Server
}

func (r *keyRegistry) RedeemToken(ctx context.Context, token enrollment.Token, keyHash string) error {
	return r.operatorAPI.RedeemToken(ctx, token, keyHash)
}

// CheckSiteKey fails on an outdated node, which may have missed the removal of key.Issuer.
func (r *keyRegistry) CheckSiteKey(siteID string, key auth.SiteKey) error {
	if !r.log.getStatus().CaughtUp {
		return errors.New("the node has not caught up")
	}
	for deadline := time.Now().Add(lookupTimeout); ; time.Sleep(lookupPollInterval) {
		_, err := r.sites.AdmitSite(siteID, key)
		if !errors.Is(err, session.ErrAdmissionPending) || time.Now().After(deadline) {
			return err
		}
	}
}
