package fleet

import "slices"

// RoleOperator is the role of a token that may make every change.
const RoleOperator = "operator"

// maxTokenCount bounds the operator tokens, revoked ones included.
const maxTokenCount = 1_000

// Operations on operator tokens.
const (
	OperationCreateToken Operation = "create_token"
	OperationRevokeToken Operation = "revoke_token"
)

// Token is the record of an API token. SHA256 is the hash of its secret.
type Token struct {
	Name, Role, SHA256 string
	IsRevoked          bool `json:",omitempty"`
	// Sites holds the IDs of the sites that a client's token may read.
	Sites []string `json:",omitempty"`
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

func (t *transaction) updateTokens(update *TokenUpdate) (Operation, *Refusal) {
	tokens := slices.Clone(t.Tokens.MergeConfigured(update.Configured))
	if update.Create != nil {
		return OperationCreateToken, t.createToken(tokens, *update.Create)
	}
	return OperationRevokeToken, t.revokeToken(tokens, update.Revoke)
}

func (t *transaction) createToken(tokens Tokens, token Token) *Refusal {
	if tokens.hasConflict(token) {
		return newRefusal(
			RefusedConflict,
			"a token with the name %q or the same secret exists or was revoked; neither is reused",
			token.Name,
		)
	}
	if len(tokens) >= maxTokenCount {
		return newRefusal(RefusedCapacity, "the cluster has reached its limit of %d tokens", maxTokenCount)
	}
	for _, siteID := range token.Sites {
		if _, exists := t.FindSite(siteID); !exists {
			return newRefusal(RefusedNotFound, "site %q does not exist", siteID)
		}
	}
	t.Tokens = slices.Concat(tokens, Tokens{token})
	return nil
}

func (t *transaction) revokeToken(tokens Tokens, name string) *Refusal {
	index := tokens.FindName(name)
	if index < 0 {
		return newRefusal(RefusedNotFound, "token %q does not exist", name)
	}
	tokens[index].IsRevoked = true
	if !slices.ContainsFunc(tokens, func(token Token) bool { return token.Role == RoleOperator && !token.IsRevoked }) {
		return newRefusal(
			RefusedConflict,
			"token %q is the last with role %s; create another first",
			name,
			RoleOperator,
		)
	}
	t.Tokens = tokens
	return nil
}
