package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
)

const (
	// enrollmentPath needs no bearer token, because the body holds the site's one-time secret.
	enrollmentPath        = "/v1/enrollments"
	maxEnrollmentBodySize = 1 << 10
	// enrollmentActor is not a valid name for a created token.
	enrollmentActor = "(enrollment)"
)

func (s *Server) registerEnrollment(api huma.API) {
	registerOperation(
		api,
		http.MethodPost,
		"/v1/enrollment-tokens",
		"create-enrollment-tokens",
		"Create one-time tokens for sites, all or none",
		s.createEnrollmentTokens,
	)
	registerOperation(
		api,
		http.MethodDelete,
		"/v1/sites/{site_id}/certificate",
		"revoke-certificate",
		"Revoke a site's certificates and token",
		s.revokeCertificate,
	)
	registerOperation(
		api,
		http.MethodPost,
		enrollmentPath,
		"enroll-site",
		"Redeem a one-time token; a node calls this for a site",
		s.enrollSite,
	)
	api.OpenAPI().Paths[enrollmentPath].Post.Security = []map[string][]string{{}}
}

func (s *Server) createEnrollmentTokens(
	ctx context.Context,
	input *changeInput[client.EnrollmentTokensRequest],
) (client.Change, error) {
	tokens := presenter.ConvertAll(input.Body.Tokens, func(token client.EnrollmentToken) credential.EnrollmentToken {
		return credential.EnrollmentToken{Site: token.SiteID, TokenHash: token.SHA256}
	})
	lifetime := time.Duration(input.Body.LifetimeMS) * time.Millisecond
	return s.submitChange(
		ctx,
		fleet.Change{
			Key:              input.Key,
			EnrollmentTokens: &credential.EnrollmentTokens{Tokens: tokens, Lifetime: lifetime},
		},
	)
}

func (s *Server) revokeCertificate(ctx context.Context, input *retireSiteInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, RevokeCertificate: input.SiteID})
}

type enrollmentRequest struct {
	SiteID string `json:"site_id" maxLength:"64"`
	// Secret has no constraint, because a validation error would quote it.
	Secret    string `json:"secret"`
	KeySHA256 string `json:"key_sha256" pattern:"^[0-9a-f]{64}$"`
}

// enrollSite reads before it proposes, so that neither a wrong secret nor a retry writes to the log.
func (s *Server) enrollSite(
	ctx context.Context,
	input *struct{ Body enrollmentRequest },
) (client.SiteCredential, error) {
	token := credential.EnrollmentToken{Site: input.Body.SiteID, TokenHash: auth.HashSecret(input.Body.Secret)}
	change := fleet.Change{
		Key:        rand.Text(),
		EnrollSite: &credential.Enrollment{EnrollmentToken: token, KeyHash: input.Body.KeySHA256},
	}
	isSaved, err := readView(ctx, s.backend, func(view *round.View) (bool, error) {
		isSaved, refusal := view.State.CheckEnrollment(change.EnrollSite, fleet.UnixMilli(view.Time.UnixMilli()))
		if refusal != nil {
			return false, newFinalRefusal(client.Code(refusal.Code), "%s", refusal.Reason)
		}
		return isSaved, nil
	})
	if err == nil && !isSaved {
		_, err = s.submitChange(ctx, change)
	}
	return convertCredential(credential.Site{SiteKey: credential.SiteKey{KeyHash: input.Body.KeySHA256}}), err
}

// RedeemToken has the leader bind the token's site to the key with the fingerprint keyHash.
func (s *Server) RedeemToken(ctx context.Context, token enrollment.Token, keyHash string) error {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, actorKey{}, enrollmentActor), requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, enrollmentPath, nil)
	if err != nil {
		return err
	}
	// Encoding strings cannot fail.
	body, _ := json.Marshal(enrollmentRequest{SiteID: token.SiteID, Secret: token.Secret, KeySHA256: keyHash})
	_, failure := s.routeWithAudit(request, enrollmentActor, body)
	switch {
	case failure == nil:
		return nil
	case failure.Final:
		return enrollment.RefusalError(failure.Reason)
	default:
		return failure
	}
}

func convertCredential(credential credential.Site) client.SiteCredential {
	converted := client.SiteCredential{State: "unenrolled", KeySHA256: credential.KeyHash}
	if credential.IsRevoked {
		converted.State = "revoked"
	} else if credential.KeyHash != "" {
		converted.State = "enrolled"
	}
	if credential.TokenHash != "" && !credential.IsTokenUsed {
		converted.TokenExpiresAt = time.UnixMilli(int64(credential.TokenExpiresAt)).UTC()
	}
	return converted
}
