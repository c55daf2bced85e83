package fleet

import (
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// Operations on credentials.
const (
	OperationCreateToken            Operation = "create_token"
	OperationRevokeToken            Operation = "revoke_token"
	OperationCreateEnrollmentTokens Operation = "create_enrollment_tokens"
	OperationEnrollSite             Operation = "enroll_site"
	OperationRevokeCertificate      Operation = "revoke_certificate"
)

// GetAccess returns the access of the site at index.
func (s *State) GetAccess(index units.SiteIndex) credential.SiteAccess {
	row := &s.Ledger.Rows[index]
	return credential.SiteAccess{
		Index: index, Capacity: row.Capacity, RatedPower: s.Sites[index].RatedPower,
		Key: s.Credentials.Get(index).SiteKey, IsRetired: row.State == escrow.Retired,
	}
}

// ListRevokedSites returns the sites that Effect.Revoked would have listed between previous and s.
func (s *State) ListRevokedSites(previous *State) (sites []units.SiteIndex) {
	for index := range units.SiteIndex(len(s.Sites)) {
		if s.Ledger.Rows[index].State == escrow.Retired ||
			s.Credentials.Get(index).SiteKey != previous.Credentials.Get(index).SiteKey {
			sites = append(sites, index)
		}
	}
	return sites
}

// ExpiresTokens reports whether an API token may have a lifetime.
func (s *State) ExpiresTokens() bool { return s.isNewOrHasVersion6() }

// PrunesTokenSites reports whether a change of the tokens removes the sites of the invalid ones.
func (s *State) PrunesTokenSites() bool { return s.hasVersion7() }

func (t *transaction) updateTokens(update *credential.TokenUpdate) (Operation, *Refusal) {
	operation := OperationRevokeToken
	if update.Create != nil {
		operation = OperationCreateToken
		if _, refusal := t.FindScope(update.Create.Scope); refusal != nil {
			return operation, refusal
		}
	}
	refusal := convertRefusal(t.Tokens.ApplyUpdate(update, t.command.Time, func(id string) bool {
		_, exists := t.FindSite(id)
		return exists
	}, !t.ExemptsRevokedTokens()))
	if refusal == nil && t.PrunesTokenSites() {
		t.Tokens = t.Tokens.PruneSites(t.command.Time)
	}
	return operation, refusal
}

// CheckEnrollment returns why enrollment is not allowed, or nil. isSaved is true if it repeats a saved enrollment.
func (s *State) CheckEnrollment(enrollment *credential.Enrollment, now UnixMilli) (isSaved bool, _ *Refusal) {
	index, exists := s.FindSite(enrollment.Site)
	if !exists {
		return false, convertRefusal(credential.NewUnknownTokenError(enrollment.Site))
	}
	isRetired := s.Ledger.Rows[index].State == escrow.Retired
	isSaved, err := s.Credentials.Get(index).CheckEnrollment(enrollment, isRetired, now)
	return isSaved, convertRefusal(err)
}

func (t *transaction) createEnrollmentTokens(request *credential.EnrollmentTokens) *Refusal {
	getSiteID := func(token credential.EnrollmentToken) string { return token.Site }
	if refusal := checkUniqueSites(request.Tokens, getSiteID); refusal != nil {
		return refusal
	}
	for _, token := range request.Tokens {
		index, refusal := t.findActiveSite(token.Site)
		if refusal != nil {
			return refusal
		}
		if err := t.Credentials.Get(index).CheckNewToken(token); err != nil {
			return convertRefusal(err)
		}
	}
	expiresAt := t.command.Time + UnixMilli(request.Lifetime.Milliseconds())
	for _, token := range request.Tokens {
		t.Credentials.Edit(t.siteIndexes[token.Site], len(t.Sites)).ReplaceToken(token.TokenHash, expiresAt)
	}
	return nil
}

func (t *transaction) enrollSite(enrollment *credential.Enrollment) *Refusal {
	if isSaved, refusal := t.CheckEnrollment(enrollment, t.command.Time); isSaved || refusal != nil {
		return refusal
	}
	index := t.siteIndexes[enrollment.Site]
	t.Credentials.Edit(index, len(t.Sites)).RedeemToken(enrollment.KeyHash)
	t.effect.Revoked = append(t.effect.Revoked, index)
	return nil
}

// revokeCertificate leaves the ledger unchanged, which waits for the site's lease to expire as for any silent one (L4).
func (t *transaction) revokeCertificate(siteID string) *Refusal {
	index, refusal := t.findActiveSite(siteID)
	if refusal == nil {
		t.Credentials.Edit(index, len(t.Sites)).Revoke()
		t.effect.Revoked = append(t.effect.Revoked, index)
	}
	return refusal
}
