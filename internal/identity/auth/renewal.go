package auth

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"
)

const (
	// renewalMargin is the remaining validity at which renewal starts, and so the longest tolerated outage.
	renewalMargin = leafLifetime * 2 / 3
	// expiryCheckInterval bounds the delay after a step of the wall clock.
	expiryCheckInterval = 24 * time.Hour
	renewalRetryDelay   = 5 * time.Minute
)

// Renewal keeps the certificate of a node or site valid. The key stays the same.
type Renewal struct {
	Credentials     *Credentials
	CertificateFile string
	// RequestCertificate returns a new PEM chain for the key of Credentials, which may include a Replacement.
	RequestCertificate func(context.Context) ([]byte, error)
	Logger             *slog.Logger
}

// Start renews the certificate before it returns, if that is due, and from then on whenever it is due, until ctx ends.
// Between checks it holds a timer and no goroutine.
func (r Renewal) Start(ctx context.Context) {
	switch leaf := r.Credentials.GetCertificate().Leaf; {
	case ctx.Err() != nil:
	case time.Until(leaf.NotAfter) > renewalMargin && !time.Now().Before(leaf.NotBefore):
		r.scheduleCheck(ctx, expiryCheckInterval)
	default:
		r.attemptRenewal(ctx)
	}
}

func (r Renewal) scheduleCheck(ctx context.Context, delay time.Duration) {
	time.AfterFunc(delay, func() { r.Start(ctx) })
}

func (r Renewal) attemptRenewal(ctx context.Context) {
	r.Credentials.updateMutex.Lock()
	defer r.Credentials.updateMutex.Unlock()
	if r.renewAndLog(ctx) {
		r.scheduleCheck(ctx, expiryCheckInterval)
	} else {
		r.scheduleCheck(ctx, renewalRetryDelay+rand.N(renewalRetryDelay))
	}
}

// RenewEarly starts one attempt, unless one is running. It does not block.
func (r Renewal) RenewEarly(ctx context.Context) {
	if r.Credentials.updateMutex.TryLock() {
		go func() {
			defer r.Credentials.updateMutex.Unlock()
			r.renewAndLog(ctx)
		}()
	}
}

// renewAndLog needs Credentials.updateMutex, so that no replacement comes between the request and its result.
func (r Renewal) renewAndLog(ctx context.Context) (isRenewed bool) {
	err := r.replaceCertificate(ctx)
	logger := r.Logger.With("expires_at", r.Credentials.GetExpiry(),
		"authority_generation", r.Credentials.GetReplacement().GetGeneration())
	if err != nil {
		logger.Warn("cannot renew the certificate", "error", err)
	} else {
		logger.Info("certificate renewed")
	}
	return err == nil
}

func (r Renewal) replaceCertificate(ctx context.Context) error {
	chain, err := r.RequestCertificate(ctx)
	if err != nil {
		return err
	}
	certificate, err := tls.X509KeyPair(chain, r.Credentials.key)
	if err != nil {
		return err
	}
	if start := certificate.Leaf.NotBefore; start.After(time.Now()) { // A node of an earlier release has a wrong clock.
		return fmt.Errorf("the new certificate is not valid before %s", start.Format(time.RFC3339))
	}
	return r.Credentials.saveChain(r.CertificateFile, chain)
}
