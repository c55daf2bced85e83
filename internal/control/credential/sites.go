package credential

import (
	"time"

	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/protocol/units"
)

// SiteKey selects the certificates with which a site may connect. The zero value admits any that the cluster issued.
// Snapshots store the name of this type, because Site embeds it.
type SiteKey struct {
	// KeyHash is the fingerprint of the enrolled key.
	KeyHash   string
	IsRevoked bool
}

// AdmitsKey reports whether the site may connect with a valid certificate for the given key.
func (k SiteKey) AdmitsKey(keyHash string) bool {
	return !k.IsRevoked && (k.KeyHash == "" || k.KeyHash == keyHash)
}

// Site is a site's key and its newest enrollment token.
type Site struct {
	SiteKey
	TokenHash      string
	TokenExpiresAt units.UnixMilli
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

// SiteAccess is what a node needs to admit a site and to bound its readings.
type SiteAccess struct {
	Index      units.SiteIndex
	Capacity   units.WattHours
	RatedPower units.Watts
	Key        SiteKey
	IsRetired  bool
}

// CheckEnrollment returns why the site may not redeem the token, or nil. isSaved is true if enrollment repeats a saved
// one.
func (s Site) CheckEnrollment(enrollment *Enrollment, isRetired bool, now units.UnixMilli) (isSaved bool, _ error) {
	switch id := enrollment.Site; {
	case s.TokenHash != enrollment.TokenHash:
		return false, NewUnknownTokenError(id)
	case isRetired:
		return false, refusal.Errorf(refusal.Conflict, "site %q is retired", id)
	case s.IsTokenUsed && s.KeyHash != enrollment.KeyHash:
		return false, refusal.Errorf(refusal.Conflict,
			"the enrollment token of site %q was already used for another key", id)
	case !s.IsTokenUsed && now >= s.TokenExpiresAt:
		return false, refusal.Errorf(refusal.Conflict, "the enrollment token of site %q has expired", id)
	default:
		return s.IsTokenUsed, nil
	}
}

// NewUnknownTokenError returns the refusal of both a wrong token and an unknown site, so that it reveals no site ID.
func NewUnknownTokenError(siteID string) error {
	return refusal.Errorf(refusal.NotFound, "the enrollment token of site %q is wrong, replaced or revoked", siteID)
}

// CheckNewToken refuses a token with the secret of the site's newest one.
func (s Site) CheckNewToken(token EnrollmentToken) error {
	if s.TokenHash == token.TokenHash {
		return refusal.Errorf(refusal.Conflict, "site %q already has an enrollment token with this secret", token.Site)
	}
	return nil
}

// ReplaceToken saves an unused enrollment token. The site's key stays valid until the token is redeemed.
func (s *Site) ReplaceToken(tokenHash string, expiresAt units.UnixMilli) {
	s.TokenHash, s.TokenExpiresAt, s.IsTokenUsed = tokenHash, expiresAt, false
}

// RedeemToken makes keyHash the site's only key.
func (s *Site) RedeemToken(keyHash string) {
	s.SiteKey, s.IsTokenUsed = SiteKey{KeyHash: keyHash}, true
}

// Revoke refuses every certificate of the site, and cancels its enrollment token.
func (s *Site) Revoke() { *s = Site{SiteKey: SiteKey{IsRevoked: true}} }

// Sites is indexed by site, and may be shorter than the fleet.
type Sites []Site

// Get returns the credential of a site.
func (s Sites) Get(index units.SiteIndex) Site {
	if int(index) >= len(s) {
		return Site{}
	}
	return s[index]
}

// Edit extends s to siteCount sites, and returns the credential at index.
func (s *Sites) Edit(index units.SiteIndex, siteCount int) *Site {
	*s = append(*s, make(Sites, siteCount-len(*s))...)
	return &(*s)[index]
}

// CancelTokens makes every enrollment token invalid.
func (s Sites) CancelTokens() {
	for index := range s {
		s[index].TokenHash = ""
	}
}
