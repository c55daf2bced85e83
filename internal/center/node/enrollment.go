package node

import (
	"context"
	"errors"

	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
)

// keyRegistry implements enrollment.Registry.
type keyRegistry struct {
	sites       *controlplane.Node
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
	_, err := r.sites.AdmitSite(siteID, key)
	return err
}
