package fleet

import (
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// Operations on the credentials of sites.
const (
	OperationCreateEnrollmentTokens Operation = "create_enrollment_tokens"
	OperationEnrollSite             Operation = "enroll_site"
	OperationRevokeCertificate      Operation = "revoke_certificate"
)

// SiteKey selects the certificates with which a site may connect. The zero value admits any that the cluster issued.
type SiteKey struct {
	// KeyHash is the fingerprint of the enrolled key.
	KeyHash   string
	IsRevoked bool
}

// SiteCredential is a site's key and its newest enrollment token.
type SiteCredential struct {
	SiteKey
	TokenHash      string
	TokenExpiresAt UnixMilli
	IsTokenUsed    bool
}

// EnrollmentToken is the hash of one site's one-time secret.
type EnrollmentToken struct {
	Site, TokenHash string
}

// EnrollmentTokens replaces the tokens of all of its sites or none.
type EnrollmentTokens struct {
	Tokens   []EnrollmentToken
	Lifetime time.Duration
}

// Enrollment redeems a token for the key with the fingerprint KeyHash.
type Enrollment struct {
	EnrollmentToken
	KeyHash string
}

// GetCredential returns a site's credential.
func (s *State) GetCredential(index units.SiteIndex) SiteCredential {
	if int(index) >= len(s.Credentials) {
		return SiteCredential{}
	}
	return s.Credentials[index]
}

// AdmitsKey reports whether the site may connect with a valid certificate for the given key.
func (k SiteKey) AdmitsKey(keyHash string) bool {
	return !k.IsRevoked && (k.KeyHash == "" || k.KeyHash == keyHash)
}

// ListRevokedSites returns the sites that Effect.Revoked would have listed between previous and s.
func (s *State) ListRevokedSites(previous *State) (sites []units.SiteIndex) {
	for index := range units.SiteIndex(len(s.Sites)) {
		if s.Ledger.Rows[index].State == escrow.Retired ||
			s.GetCredential(index).SiteKey != previous.GetCredential(index).SiteKey {
			sites = append(sites, index)
		}
	}
	return sites
}

// CheckEnrollment returns why enrollment is not allowed, or nil. isSaved is true if it repeats a saved enrollment.
func (s *State) CheckEnrollment(enrollment *Enrollment, now UnixMilli) (isSaved bool, refusal *Refusal) {
	index, exists := s.FindSite(enrollment.Site)
	switch credential := s.GetCredential(index); {
	case !exists || credential.TokenHash != enrollment.TokenHash:
		return false, newRefusal(
			RefusedNotFound,
			"the enrollment token of site %q is wrong, replaced or revoked",
			enrollment.Site,
		)
	case s.Ledger.Rows[index].State == escrow.Retired:
		return false, newRefusal(RefusedConflict, "site %q is retired", enrollment.Site)
	case credential.IsTokenUsed && credential.KeyHash != enrollment.KeyHash:
		return false, newRefusal(
			RefusedConflict,
			"the enrollment token of site %q was already used for another key",
			enrollment.Site,
		)
	case !credential.IsTokenUsed && now >= credential.TokenExpiresAt:
		return false, newRefusal(RefusedConflict, "the enrollment token of site %q has expired", enrollment.Site)
	default:
		return credential.IsTokenUsed, nil
	}
}

func (s *State) editCredential(index units.SiteIndex) *SiteCredential {
	s.Credentials = append(s.Credentials, make([]SiteCredential, len(s.Sites)-len(s.Credentials))...)
	return &s.Credentials[index]
}

func (t *transaction) createEnrollmentTokens(request *EnrollmentTokens) *Refusal {
	if refusal := checkUniqueSites(
		request.Tokens,
		func(token EnrollmentToken) string { return token.Site },
	); refusal != nil {
		return refusal
	}
	for _, token := range request.Tokens {
		index, refusal := t.findActiveSite(token.Site)
		if refusal != nil {
			return refusal
		}
		if t.GetCredential(index).TokenHash == token.TokenHash {
			return newRefusal(RefusedConflict, "site %q already has an enrollment token with this secret", token.Site)
		}
	}
	for _, token := range request.Tokens {
		credential := t.editCredential(t.siteIndexes[token.Site])
		credential.TokenHash, credential.IsTokenUsed = token.TokenHash, false
		credential.TokenExpiresAt = t.command.Time + UnixMilli(request.Lifetime.Milliseconds())
	}
	return nil
}

func (t *transaction) enrollSite(enrollment *Enrollment) *Refusal {
	if isSaved, refusal := t.CheckEnrollment(enrollment, t.command.Time); isSaved || refusal != nil {
		return refusal
	}
	index := t.siteIndexes[enrollment.Site]
	credential := t.editCredential(index)
	credential.SiteKey, credential.IsTokenUsed = SiteKey{KeyHash: enrollment.KeyHash}, true
	t.effect.Revoked = append(t.effect.Revoked, index)
	return nil
}

// revokeCertificate also cancels the site's token. The ledger treats the site like any other silent one (L4).
func (t *transaction) revokeCertificate(siteID string) *Refusal {
	index, refusal := t.findActiveSite(siteID)
	if refusal == nil {
		*t.editCredential(index) = SiteCredential{SiteKey: SiteKey{IsRevoked: true}}
		t.effect.Revoked = append(t.effect.Revoked, index)
	}
	return refusal
}
