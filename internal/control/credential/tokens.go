// Package credential holds the replicated credentials and their rules: the API tokens of operators, and the keys and
// enrollment tokens of sites.
package credential

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/protocol/units"
)

// RoleOperator is the role of a token that may make every change, and RoleReadOnly that of one that may read everything.
const RoleOperator, RoleReadOnly = "operator", "read-only"

// expiredSitesRetention is the time for which an expired token keeps its Sites, in case the calendar steps back.
const expiredSitesRetention = 24 * time.Hour

// maxTokenCount bounds the valid API tokens.
const maxTokenCount = 1_000

// Token is the record of an API token. SHA256 is the hash of its secret.
type Token struct {
	Name, Role, SHA256 string
	IsRevoked          bool `json:",omitempty"`
	// Sites holds the IDs of the sites that a client's token may read.
	Sites []string `json:",omitempty"`
	// Lifetime is zero for a token that never expires. Otherwise the entry that creates the token sets ExpiresAt.
	Lifetime  time.Duration   `json:",omitempty"`
	ExpiresAt units.UnixMilli `json:",omitempty"`
	// Scope is the path outside which a trader's token changes nothing. MaxPower, unless zero, bounds its trades.
	Scope    string      `json:",omitempty"`
	MaxPower units.Watts `json:",omitempty"`
}

// IsRestricted reports whether the token has a Scope or a MaxPower.
func (t *Token) IsRestricted() bool { return t.Scope != "" || t.MaxPower != 0 }

// IsValid reports whether the token is neither revoked nor expired at the calendar time now.
func (t *Token) IsValid(now units.UnixMilli) bool {
	return !t.IsRevoked && (t.ExpiresAt == 0 || now < t.ExpiresAt)
}

// MayBeConfigured reports whether a node's configuration can hold the token.
func (t *Token) MayBeConfigured() bool {
	return t.Lifetime == 0 && (t.Role == RoleOperator || t.Role == RoleReadOnly)
}

// Tokens is never modified in place, so a reader may retain it. Names and hashes are unique.
type Tokens []Token

// FindName returns the index of the token with the given name, or -1.
func (t Tokens) FindName(name string) int {
	return slices.IndexFunc(t, func(token Token) bool { return token.Name == name })
}

// FindHash returns the index of the token with the given hash, or -1.
func (t Tokens) FindHash(hash string) int {
	return slices.IndexFunc(t, func(token Token) bool { return token.SHA256 == hash })
}

func (t Tokens) hasConflict(token Token) bool {
	return t.FindName(token.Name) >= 0 || t.FindHash(token.SHA256) >= 0
}

// MergeConfigured returns t and those tokens of a node's configuration whose name and hash are both new.
func (t Tokens) MergeConfigured(configured Tokens) Tokens {
	merged := slices.Clip(t)
	for _, token := range configured {
		if !merged.hasConflict(token) {
			merged = append(merged, token)
		}
	}
	return merged
}

// TokenUpdate creates one token, or revokes the one named Revoke. It also saves the leader's Configured tokens.
type TokenUpdate struct {
	Configured Tokens
	Create     *Token `json:",omitempty"`
	Revoke     string `json:",omitempty"`
}

// ApplyUpdate saves update, whose token may name only the sites for which hasSite is true. An error changes nothing.
// countsRevoked selects the limit of cluster versions before 4, which includes the revoked tokens.
func (t *Tokens) ApplyUpdate(
	update *TokenUpdate, now units.UnixMilli, hasSite func(id string) bool, countsRevoked bool,
) (err error) {
	tokens := slices.Clone(t.MergeConfigured(update.Configured))
	if update.Create != nil {
		err = tokens.addToken(*update.Create, now, hasSite, countsRevoked)
	} else {
		err = tokens.revokeToken(update.Revoke, now)
	}
	if err == nil {
		*t = tokens
	}
	return err
}

func (t *Tokens) addToken(token Token, now units.UnixMilli, hasSite func(id string) bool, countsRevoked bool) error {
	if t.hasConflict(token) {
		return refusal.Errorf(refusal.Conflict,
			"a token with the name %q or the same secret exists or was revoked; neither is reused", token.Name)
	}
	count := 0
	for _, saved := range *t {
		if countsRevoked || saved.IsValid(now) {
			count++
		}
	}
	if count >= maxTokenCount {
		return refusal.Errorf(refusal.Capacity, "the cluster has reached its limit of %d tokens", maxTokenCount)
	}
	for _, siteID := range token.Sites {
		if !hasSite(siteID) {
			return refusal.Errorf(refusal.NotFound, "site %q does not exist", siteID)
		}
	}
	if token.Lifetime != 0 {
		token.ExpiresAt = now.Add(token.Lifetime)
	}
	*t = append(*t, token)
	return nil
}

// revokeToken modifies t in place, even if it returns an error.
func (t Tokens) revokeToken(name string, now units.UnixMilli) error {
	index := t.FindName(name)
	if index < 0 {
		return refusal.Errorf(refusal.NotFound, "token %q does not exist", name)
	}
	t[index].IsRevoked = true
	if !slices.ContainsFunc(t, func(token Token) bool { return token.Role == RoleOperator && token.IsValid(now) }) {
		return refusal.Errorf(refusal.Conflict,
			"token %q is the last with role %s; create another first", name, RoleOperator)
	}
	return nil
}

// PruneSites returns a copy of t in which the revoked and the long expired tokens have no Sites.
func (t Tokens) PruneSites(now units.UnixMilli) Tokens {
	pruned := slices.Clone(t)
	for index := range pruned {
		if !pruned[index].IsValid(now.Add(-expiredSitesRetention)) {
			pruned[index].Sites = nil
		}
	}
	return pruned
}

// RevokeExcept revokes each saved or configured token whose name is not in keptNames, and returns their names.
func (t *Tokens) RevokeExcept(keptNames []string, configured Tokens) (revokedNames []string, err error) {
	tokens := slices.Clone(t.MergeConfigured(configured))
	for _, name := range keptNames {
		if index := tokens.FindName(name); index < 0 || tokens[index].IsRevoked {
			return nil, fmt.Errorf("cannot keep token %q: the recovered data has no valid token of that name", name)
		}
	}
	for index, token := range tokens {
		if !token.IsRevoked && !slices.Contains(keptNames, token.Name) {
			tokens[index].IsRevoked, revokedNames = true, append(revokedNames, token.Name)
		}
	}
	*t = tokens
	return revokedNames, nil
}
